#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/desk_client.h"
#include "desk/door/tokens.h"
#include "show/show_file.h"

namespace framelock {
namespace {

struct TokenOptions {
  std::string show_file;
  Grant grant;
};

void add(const TokenOptions& options) {
  const ShowPtr show = load_show(options.show_file);
  for (const std::string& name : options.grant.productions) {
    if (name != "*" && !show->productions.contains(id_of(name))) {
      throw InputError(fmt::format("--production: {} has no production \"{}\"", options.show_file, name));
    }
  }
  fmt::print("{}\n", issue_tokens(show->secrets, {options.grant}).front());
  fmt::print(stderr, "It is shown only once. Desks on other machines need a copy of {}.\n",
             token_file(show->secrets).string());
}

void withdraw(const TokenOptions& options) {
  const ShowPtr show = load_show(options.show_file);
  withdraw_token(show->secrets, options.grant.name);
  fmt::print("Withdrawn here. It still works at each desk on another machine, until you copy {} there.\n",
             token_file(show->secrets).string());
}

void list(const TokenOptions& options) {
  std::map<std::string, Grant> by_name;
  for (const auto& [hash, grant] : read_grants(load_show(options.show_file)->secrets))
    by_name[grant.name] = grant;
  for (const auto& [name, grant] : by_name) {
    fmt::print("{:<24} {}{}{}\n", name, grant.productions.empty() ? "view only" : "cuts ",
               fmt::join(grant.productions, ", "), grant.supervisor ? " (supervisor)" : "");
  }
}

}  // namespace

void add_token(CLI::App& app) {
  CLI::App& token =
      *app.add_subcommand("token", "Add, withdraw and list operators' tokens")->require_subcommand(1);
  const auto options = std::make_shared<TokenOptions>();
  const auto add_action = [&](const char* name, const char* description, auto* action) {
    CLI::App* command =
        token.add_subcommand(name, description)->callback([options, action] { action(*options); });
    add_show_option(*command, options->show_file);
    return command;
  };

  CLI::App* adding = add_action("add", "Print a new token for an operator", add);
  adding->add_option("operator", options->grant.name, "Their name, as the as-run log will have it")
      ->required();
  CLI::App* scope = adding->add_option_group("scope")->require_option(1);
  CLI::Option* productions =
      scope
          ->add_option("-p,--production", options->grant.productions, "One that they may cut, or '*' for all")
          ->allow_extra_args(false);
  scope->add_flag("--view-only")->description("They may watch, and change nothing");
  adding->add_flag("--supervisor", options->grant.supervisor, "They may also break locks and order a start")
      ->needs(productions);

  add_action("withdraw", "End an operator's token, on open sockets too", withdraw)
      ->add_option("operator", options->grant.name, "Their name")
      ->required();
  add_action("list", "List who has a token, and for what", list);
}

}  // namespace framelock
