#include "drill/report/switch_lines.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "drill/report/text_file.h"
#include "show/input_error.h"

namespace framelock::drill {
namespace {

using Json = nlohmann::ordered_json;

Json line_of(const Show& show, const Switch& take) {
  Json line{{"id", take.id()},
            {"operator", take.sender},
            {"pressed_ns", take.pressed.time_since_epoch().count()},
            {"answered_ns", take.answered ? Json(take.answered->time_since_epoch().count()) : Json()},
            {"changes", changes_by_name(show, take.changes)},
            {"exact", take.exact ? Json(*take.exact) : Json()},
            {"warm", take.warm},
            {"result", to_string(take.result)},
            {"frame", take.frame != 0 ? Json(take.frame) : Json()}};
  if (!take.reason.empty()) line["reason"] = take.reason;
  return line;
}

template <class Things>
Id id_in(const Things& things, const std::string& name) {
  if (!things.contains(id_of(name))) throw InputError(fmt::format("the show has no \"{}\"", name));
  return id_of(name);
}

Switch switch_of(const Show& show, const Json& line) {
  const std::string id = line.at("id");
  Switch take{.sender = line.at("operator"),
              .sequence = std::stoull(id.substr(id.rfind('-') + 1)),
              .pressed = ShowTime(Duration(line.at("pressed_ns").get<Duration::rep>())),
              .warm = line.at("warm"),
              .result = line.at("result") == "ack"       ? Result::kAck
                        : line.at("result") == "refused" ? Result::kRefused
                                                         : Result::kUnknown,
              .reason = line.value("reason", "")};
  if (const Json& at = line.at("answered_ns"); !at.is_null())
    take.answered = ShowTime(Duration(at.get<Duration::rep>()));
  if (const Json& exact = line.at("exact"); !exact.is_null()) take.exact = exact;
  if (const Json& frame = line.at("frame"); !frame.is_null()) take.frame = frame;
  for (const auto& change : line.at("changes").items()) {
    auto& cameras = take.changes[id_in(show.outputs, change.key())];
    for (const Json& camera : change.value()) cameras.push_back(id_in(show.cameras, camera));
  }
  if (take.changes.empty()) throw InputError("it changes no output");
  return take;
}

}  // namespace

std::map<std::string, std::vector<std::string>> changes_by_name(const Show& show, const Changes& changes) {
  std::map<std::string, std::vector<std::string>> named;
  for (const auto& [output, cameras] : changes) {
    auto& names = named[show.name_of(output)];
    for (const Id camera : cameras) names.push_back(show.name_of(camera));
  }
  return named;
}

void write_switches(const std::filesystem::path& file, const Show& show,
                    const std::vector<Switch>& switches) {
  write_file(file, [&](std::ostream& out) {
    for (const Switch& take : switches) out << line_of(show, take) << '\n';
  });
}

std::vector<Switch> read_switches(const std::filesystem::path& file, const Show& show) {
  std::ifstream in(file);
  if (!in) throw InputError(fmt::format("{}: {}", file.string(), std::generic_category().message(errno)));
  std::vector<Switch> switches;
  for (std::string line; std::getline(in, line);) {
    try {
      switches.push_back(switch_of(show, Json::parse(line)));
    } catch (const std::exception& error) {
      throw InputError(fmt::format("{}:{}: {}", file.string(), switches.size() + 1, error.what()));
    }
  }
  return switches;
}

}  // namespace framelock::drill
