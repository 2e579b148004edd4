// The commands that change a schedule: take, preview, cancel, lock, unlock and start.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/desk_client.h"
#include "show/input_error.h"

namespace framelock {
namespace {

using nlohmann::json;

/// "v1/cam1+keep". No camera's name has a '+', and each has a '/'.
json read_sources(const std::string& word) {
  json sources = json::array();
  if (word == "none") return sources;
  for (const std::string& name : CLI::detail::split(word, '+'))
    sources.push_back(name == "keep" ? json() : json(name));
  return sources;
}

/// "world/out1 v1/cam1+v1/cam2 world/out2 v1/cam3".
json read_changes(const std::vector<std::string>& words) {
  if (words.size() % 2 != 0) throw InputError(fmt::format("{}: a camera must follow it", words.back()));
  json changes = json::object();
  for (std::size_t at = 0; at < words.size(); at += 2) {
    if (changes.contains(words[at])) throw InputError(fmt::format("{}: it is named twice", words[at]));
    changes[words[at]] = read_sources(words[at + 1]);
  }
  return changes;
}

/// A command whose flags fill in a request, and which prints the answer.
struct Request {
  Request(CLI::App& app, const std::string& name, const std::string& description)
      : command(*app.add_subcommand(name, description)), desk(command) {
    command.add_flag("--json", as_json, "Print the desk's answer as it is");
  }

  template <class T>
  CLI::Option* add_field(const std::string& option, const std::string& pointer,
                         const std::string& description) {
    return command.add_option_function<T>(
        option, [this, pointer](const T& value) { body[json::json_pointer(pointer)] = value; }, description);
  }

  void add_changes(const std::string& description) {
    command
        .add_option_function<std::vector<std::string>>(
            "changes", [this](const auto& words) { body["changes"] = read_changes(words); }, description)
        ->type_name("OUTPUT CAMERA");
    command
        .add_option_function<std::vector<std::string>>(
            "--sound", [this](const auto& words) { body["sound"] = read_changes(words); },
            "An output and its sound (SOUND+SOUND for levels, `keep` to leave one, `follow` to end a "
            "breakaway)")
        ->type_size(2)
        ->allow_extra_args(false)
        ->type_name("OUTPUT SOUND");
    add_field<std::string>("--salvo", "/salvo", "A salvo from the show file, such as \"world/Half time\"");
    command.parse_complete_callback([this] {
      const auto is_given = [&](const char* key) { return body.contains(key); };
      if (std::ranges::none_of(std::array{"changes", "sound", "salvo", "preview"}, is_given))
        throw CLI::RequiredError("changes");
    });
  }

  void add_patience(const std::string& description = "Obey it even if it is held up for this long (1000)") {
    add_field<std::int64_t>("--patience-ms", "/patience_ms", description);
  }

  void add_moment(const std::string& frame_description) {
    add_field<std::int64_t>("--frame", "/frame", frame_description);
    add_field<std::string>("--at", "/timecode", "The same by timecode in UTC, such as 19:30:00:12");
    add_field<std::string>("--date", "/date",
                           "The timecode's day, such as 2030-06-13 (when it next comes round)");
  }

  void send(const std::string& target, const std::string& done) const {
    const json answer = desk.post_dated(target, body);
    const std::string result = answer.value("result", "ack");
    if (as_json) {
      fmt::print("{}\n", answer.dump());
    } else if (result != "ack") {
      fmt::print("{}: {}\n", result, answer.value("reason", ""));
    } else if (answer.value("frame", json()).is_null()) {
      fmt::print("{}\n", done);
    } else {
      // Scripts that were written before --at read the timecode as the line's last word.
      fmt::print("{} frame {} at {}\n", done, answer["frame"].dump(),
                 body.contains("timecode") ? describe_time(answer) : answer.value("timecode", ""));
      if (body.contains("frame") || body.contains("timecode") || body.contains("not_before")) {
        fmt::print("booking {} {}\n", answer.value("sender", ""), answer["sequence"].dump());
      }
    }
    for (const json& warning : answer.value("warnings", json::array())) {
      fmt::print(stderr, "warning: {}\n", warning.get<std::string>());
    }
    if (result != "ack") throw CLI::RuntimeError(1);
  }

  CLI::App& command;
  DeskClient desk;
  json body = json::object();
  bool as_json = false;
};

Request& add_request(CLI::App& app, const std::string& name, const std::string& description,
                     const std::string& target, const std::string& done) {
  const auto request = std::make_shared<Request>(app, name, description);
  request->command.callback([=] { request->send(target, done); });
  return *request;
}

void add_cancel(CLI::App& app) {
  Request& cancel = add_request(app, "cancel", "Cancel a booking", "/v1/cancels", "cancelled");
  const auto note_place = [&cancel](const std::string& name) {
    cancel.body[name.find('/') == std::string::npos ? "production" : "output"] = name;
  };
  cancel.command
      .add_option_function<std::string>("production", note_place,
                                        "Such as world; with --at or --frame, it may be one output")
      ->required();
  CLI::Option* sender =
      cancel.add_field<std::string>("sender", "/booking/sender", "As `take` and `status` print it");
  sender->needs(
      cancel.add_field<std::int64_t>("sequence", "/booking/sequence", "The number after the sender"));
  cancel.add_moment("Whatever is booked on this frame");
  cancel.add_patience();
  cancel.command.parse_complete_callback([&cancel] {
    if (cancel.body.size() == 1 + cancel.body.count("patience_ms"))
      throw CLI::RequiredError("--at, --frame, or a sender and sequence");
  });
}

void add_lock(CLI::App& app, const std::string& name, const std::string& description) {
  Request& lock = add_request(app, name, description, "/v1/locks", name + "ed");
  lock.body["locked"] = name == "lock";
  lock.add_field<std::string>("output", "/output", "Such as world/out1")->required();
  lock.command.add_flag_callback(
      "--force", [&lock] { lock.body["force"] = true; },
      "Even if another operator holds it (supervisors only)");
  lock.add_patience();
}

}  // namespace

void add_take(CLI::App& app) {
  Request& take = add_request(app, "take", "Cut outputs to cameras, all on one frame", "/v1/takes", "cut on");
  take.add_changes(
      "An output and its camera (CAMERA+CAMERA for layers, keep+CAMERA to leave one); more pairs make a "
      "salvo");
  take.add_field<std::vector<std::string>>("--preview", "/preview",
                                           "Cut these outputs to what is on their preview")
      ->type_name("OUTPUT");
  take.add_moment("This frame and no other; far ahead, it is a booking");
  take.add_field<std::int64_t>("--not-before", "/not_before", "The first frame that will do");
  take.add_field<std::int64_t>("--not-after", "/not_after", "The last frame that will do");
  take.add_patience("Refuse rather than cut later than this; a booking may be held up for this long");

  Request& preview =
      add_request(app, "preview", "Keep cameras warm, ready for a take", "/v1/previews", "on preview");
  preview.add_changes("An output and its camera, or `none` to clear its preview");
  preview.add_patience();

  add_cancel(app);

  add_lock(app, "lock", "Keep other operators off an output");
  add_lock(app, "unlock", "Open an output to other operators again");
}

}  // namespace framelock
