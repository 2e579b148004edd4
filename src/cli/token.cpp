#include <fmt/format.h>

#include <thread>

#include "access/grant_in_show.h"
#include "access/token_file.h"
#include "cli/commands.h"
#include "cli/desk_client.h"
#include "setup/founding.h"
#include "setup/home.h"
#include "setup/last_version.h"
#include "show/show_file.h"
#include "time/calendar.h"

namespace framelock {
namespace {

struct TokenOptions {
  std::string show_file;
  Grant grant;
  bool view_only = false;
  std::optional<double> days;
};

/// This machine's copy of the file may be stale. If the show has never run, it has only a series of tokens.
Version version_in_force(const TokenOptions& options, const Show& show) {
  if (auto last = last_known_version(options.show_file, show)) return *std::move(last);
  Version here = newest_version_here(options.show_file).value_or(Version{});
  const std::optional<ShowKey> key = has_show_key(show.secrets) ? read_show_key(show.secrets) : std::nullopt;
  if (!key || key->id == here.show) return here;
  return {.file = {.pins = {.token_series = first_token_series(show.secrets, key->id)}}};
}

void add(const TokenOptions& options) {
  const ShowPtr show = show_in_use(options.show_file);
  const Pins in_force = version_in_force(options, *show).file.pins;
  Grant grant = options.grant;
  for (const auto& [option, names] :
       {std::pair{"--production", grant.productions}, {"--watch", grant.watches}}) {
    for (const std::string& name : names) {
      if (name != kEveryProduction && !show->productions.contains(id_of(name)) &&
          !in_force.routers.contains(id_of(name)))
        throw InputError(fmt::format("{}: {} has no production \"{}\"", option, options.show_file, name));
    }
  }
  bind_to_productions(grant, in_force);
  if (options.view_only) grant.watches = {kEveryProduction};
  // NaN is within any CLI::Range.
  if (options.days && std::isnan(*options.days)) throw InputError("--days: must be a number");
  if (options.days) grant.expires = std::time(nullptr) + std::llround(*options.days * 86'400);
  // The shell has then emptied the only file that had the old token.
  std::error_code unknown;
  const bool renews =
      grant.name == kLocalOperator &&
      std::filesystem::equivalent("/proc/self/fd/1", local_token_file(show->secrets), unknown);
  fmt::print("{}\n", issue_tokens(*show, {grant}, renews).front());
  if (renews) fmt::print(stderr, "It takes the place of any other token of {}.\n", grant.name);
  fmt::print(stderr, "It is shown only once. A desk or router on this machine passes it on to every desk.\n");
}

/// A slip in the file must not keep a token alive at the nodes that run on without it.
void withdraw(const TokenOptions& options) {
  constexpr Duration kBetweenLooks = 50ms;
  const ShowPtr show = show_in_use(options.show_file);
  const std::set<std::string> hashes = withdraw_token(*show, options.grant.name);
  for (Duration left = 3s; left > 0s; left -= kBetweenLooks) {
    if (is_withdrawn_everywhere(*show, hashes))
      return fmt::print("Withdrawn. It is dead at every desk within 2 s.\n");
    std::this_thread::sleep_for(kBetweenLooks);
  }
  const bool is_taken_up = std::ranges::includes(read_token_copies(*show).withdrawn, hashes);
  fmt::print(
      "Withdrawn here, but {}, the token still works at desks on other machines: if the show is on air, "
      "withdraw it at one of those{}.\n",
      is_taken_up
          ? "not every production's routers have confirmed that. Until they do"
          : "nothing on this machine has confirmed that. A desk or router that runs here obeys it and "
            "passes it on, even if its disk is full or hung. Unless one does",
      is_taken_up ? ", in each hub that this machine cannot reach" : "");
}

void list(const TokenOptions& options) {
  std::multimap<std::string, Grant> by_name;
  const ShowPtr show = show_in_use(options.show_file);
  const Version version = version_in_force(options, *show);
  Show in_force =
      why_unreadable(version, options.show_file) ? *show : *read_show(version, {options.show_file});
  in_force.token_series = version.file.pins.token_series;
  for (const auto& [hash, grant] : read_tokens(*show).in_force())
    by_name.emplace(grant.name, grant_in(in_force, grant));
  for (const auto& [name, grant] : by_name) {
    std::vector<std::string> rights;
    if (!grant.productions.empty()) {
      rights.push_back(fmt::format("cuts {}{}", fmt::join(grant.productions, ", "),
                                   grant.supervisor ? " (supervisor)" : ""));
    }
    if (grant.productions.empty() && grant.sees_all()) {
      rights.emplace_back("view only");
    } else if (!grant.watches.empty()) {
      rights.push_back(fmt::format("watches {}", fmt::join(grant.watches, ", ")));
    }
    for (const auto& [production, endings] : grant.endings) {
      if (has_lost_name(grant, production)) rights.push_back("was for an earlier " + production);
    }
    if (grant.may_be_undated) rights.emplace_back("undated");
    if (grant.expires) {
      rights.push_back(fmt::format("{} {:.16} UTC",
                                   grant.has_expired(std::time(nullptr)) ? "expired" : "until",
                                   date_and_time_text(std::chrono::sys_seconds(*grant.expires * 1s))));
    }
    fmt::print("{:<24} {}\n", name, fmt::join(rights, "; "));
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
  CLI::App* scope = adding->add_option_group("scope")->require_option(1, 0);
  CLI::Option* productions = scope
                                 ->add_option("-p,--production", options->grant.productions,
                                              "One that they may cut and see, or '*' for all")
                                 ->allow_extra_args(false);
  CLI::Option* watches = scope
                             ->add_option("--watch", options->grant.watches,
                                          "A production that they may only see, or '*' for all")
                             ->allow_extra_args(false);
  scope->add_flag("--view-only", options->view_only, "They may see the whole show, and change nothing")
      ->excludes(productions, watches);
  adding->add_flag("--supervisor", options->grant.supervisor, "They may also break locks and order a start")
      ->needs(productions);
  adding
      ->add_flag("--undated", options->grant.may_be_undated,
                 "Their commands need no date from another machine, so one that is held up may air late")
      ->needs(productions);
  adding
      ->add_option("--days", options->days,
                   "It expires this long from now. Without this, it lasts until it is withdrawn")
      ->check(CLI::Range(0.00001, 3660.0));

  add_action("withdraw", "End an operator's token at every desk, on open sockets too", withdraw)
      ->add_option("operator", options->grant.name, "Their name")
      ->required();
  add_action("list", "List who has a token, and for what", list);
}

}  // namespace framelock
