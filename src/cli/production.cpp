// The commands with which a team looks after its own productions.
#include <fmt/format.h>

#include "access/team_key.h"
#include "cli/commands.h"
#include "cli/desk_client.h"
#include "cli/terminal.h"
#include "show/keys/bundle_file.h"
#include "show/keys/private_file.h"
#include "show/setting.h"

namespace framelock {
namespace {

using nlohmann::json;

struct ProductionOptions {
  std::string name;
  std::filesystem::path file;
  std::optional<std::uint64_t> revision;
  bool force = false;
  std::string crew;
  bool watch = false;
  bool supervisor = false;

  std::string path() const { return "/v1/productions/" + percent_encoded(name); }
};

json settings_in(const std::filesystem::path& file) {
  const std::string written = read_text_file(file);
  return parse_settings(file.string(), file.extension() == ".json" ? written : toml_as_json(written, file));
}

json send(const DeskClient& desk, const std::string& method, const std::string& path, const json& body,
          std::optional<std::uint64_t> revision) {
  http::Request request{
      method, path, {{"content-type", "application/json"}}, body.is_null() ? "" : body.dump()};
  if (revision) request.headers["if-match"] = fmt::format("\"{}\"", *revision);
  return desk.send(std::move(request));
}

void print_state(const json& production) {
  fmt::print("{} is {}, at revision {}.\n", text(production["name"]), text(production["state"]),
             text(production["revision"]));
}

void change(const ProductionOptions& options, const DeskClient& desk, json body) {
  std::optional<std::uint64_t> revision = options.revision;
  if (!revision) {
    const json present = json::parse(desk.get(options.path()).body).at("revision");
    if (present.is_null())
      throw InputError(options.name + " is in the plant's file: give it a `state` there, and apply that");
    revision = present.get<std::uint64_t>();
  }
  body["force"] = options.force;
  print_state(send(desk, "PATCH", options.path(), body, revision));
}

void list(const ProductionOptions& /*options*/, const DeskClient& desk) {
  const json answer = json::parse(desk.get("/v1/productions").body);
  for (const json& production : answer.at("productions")) {
    fmt::print("{:<32} {:<8} {:<24} {}\n", text(production["name"]), text(production["state"]),
               text(production["team"]), text(production["revision"]));
  }
}

void show(const ProductionOptions& options, const DeskClient& desk) {
  const std::string query = options.revision ? fmt::format("?revision={}", *options.revision) : "";
  fmt::print("{}\n", json::parse(desk.get(options.path() + query).body).dump(2));
}

void book(const ProductionOptions& options, const DeskClient& desk) {
  print_state(send(desk, "PUT", options.path(), {{"settings", settings_in(options.file)}}, {}));
}

void set(const ProductionOptions& options, const DeskClient& desk) {
  change(options, desk, {{"settings", settings_in(options.file)}});
}

void add_crew(const ProductionOptions& options, const DeskClient& desk) {
  const json body{{"operator", options.crew}, {"watch", options.watch}, {"supervisor", options.supervisor}};
  fmt::print("{}\n", text(send(desk, "POST", options.path() + "/tokens", body, {}).at("token")));
  fmt::print(stderr, "It is shown only once, and lasts until the production ends.\n");
}

void withdraw_crew(const ProductionOptions& options, const DeskClient& desk) {
  send(desk, "DELETE", options.path() + "/tokens/" + percent_encoded(options.crew), {}, {});
  fmt::print("Withdrawn.\n");
}

void draw_team_key(const std::filesystem::path& file) {
  if (std::filesystem::exists(file))
    throw InputError(file.string() + ": exists, and may be a team's only key");
  const SigningKey key{draw_secret()};
  write_secret_file(std::filesystem::absolute(file), team_token_of(key) + "\n");
  fmt::print("key = \"{:02x}\"\n", fmt::join(key.public_key(), ""));
  fmt::print(stderr, "That line is for the [[team]] in the plant's file. {} is the team's secret.\n",
             file.string());
}

}  // namespace

void add_production(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("production", "Book, rig, change and end a team's productions");
  parent.require_subcommand(1);
  const auto options = std::make_shared<ProductionOptions>();
  using Action = std::function<void(const ProductionOptions&, const DeskClient&)>;
  const auto add = [&](const char* word, const char* description, const Action& action) {
    CLI::App* command = parent.add_subcommand(word, description);
    return command->callback([=, desk = std::make_shared<DeskClient>(*command)] { action(*options, *desk); });
  };
  const auto add_named = [&](const char* word, const char* description, const Action& action) {
    CLI::App* command = add(word, description, action);
    command->add_option("NAME", options->name, "The production")->required();
    return command;
  };
  const auto add_file = [&](CLI::App* command) {
    command->add_option("FILE", options->file, "The keys of a [[production]], as TOML or in a .json file")
        ->required();
    return command;
  };
  const auto add_revision = [&](CLI::App* command) {
    return command->add_option("--revision", options->revision, "Only if it is still at this revision");
  };
  const auto add_state = [&](const char* word, const char* description, const char* state) {
    add_revision(add_named(word, description, [state](const auto& given, const DeskClient& desk) {
      change(given, desk, {{"state", state}});
    }));
  };

  add("list", "List each production with its state, team and revision", list);
  add_named("show", "Print its state, settings and tokens", show)
      ->add_option("--revision", options->revision, "As it was at this one");
  add_file(add_named("book", "Make a production, which uses no router yet", book));
  CLI::App* setting = add_file(add_named("set", "Replace its settings", set));
  add_revision(setting)->required();
  setting->add_flag("--force", options->force, "Take things away even while it is live");
  add_state("rig", "Give it pictures and cuts, with no alarms", "rigging");
  add_state("live", "Give it its alarms too", "live");
  add_state("end", "Stop it, and withdraw its tokens. Its log stays", "ended");
  CLI::App* adding = add_named("add-token", "Print a new token for one of its operators", add_crew);
  adding->add_option("OPERATOR", options->crew, "Their name")->required();
  CLI::Option* watch = adding->add_flag("--watch", options->watch, "They may only see it");
  adding->add_flag("--supervisor", options->supervisor, "They may also break locks")->excludes(watch);
  add_named("withdraw-token", "End an operator's token", withdraw_crew)
      ->add_option("OPERATOR", options->crew, "Their name")
      ->required();
  parent.add_subcommand("new-key", "Draw a team's key, and print its public half")
      ->callback([options] { draw_team_key(options->file); })
      ->add_option("FILE", options->file, "Where to write the secret")
      ->required();
}

}  // namespace framelock
