#include "show/changes/amendment.h"

#include <fmt/format.h>

#include "show/changes/change.h"
#include "show/changes/reload.h"
#include "show/file_parts.h"
#include "show/placing/cores.h"
#include "show/placing/worker_shortage.h"

namespace framelock {
namespace {

void require(bool holds, const std::string& production, std::string_view cause) {
  if (!holds) throw InputError(fmt::format("{}: {}", production, cause));
}

bool is_crew_name(const std::string& name) {
  const auto is_forbidden = [](unsigned char byte) { return byte < ' ' || byte == 0x7f || byte == '/'; };
  const auto is_c1 = [](unsigned char lead, unsigned char next) { return lead == 0xc2 && next < 0xa0; };
  return !name.empty() && name.size() <= kMaxCrewNameBytes && std::ranges::none_of(name, is_forbidden) &&
         std::ranges::adjacent_find(name, is_c1) == name.end();
}

void check_listed(const Version& in_force, const Roster& roster, const std::string& name,
                  const ListedProduction& listed) {
  const ProductionTeam* team = lookup(roster.teams, listed.team);
  require(team != nullptr, name, "the show has no such team");
  const ListedProduction* was = lookup(roster.productions, name);
  require(was != nullptr ? was->team == team->name : name.starts_with(team->prefix), name,
          fmt::format(R"(the names of {} begin with "{}")", team->name, team->prefix));
  require(listed.revision == in_force.number + 1 && listed.state <= ProductionState::kEnded, name,
          "its revision or state makes no sense");
  require(listed.settings.size() <= kMaxSettingsBytes, name,
          fmt::format("its settings may take {} KiB", kMaxSettingsBytes >> 10));
  require(listed.tokens.size() <= kMaxCrewTokens, name, fmt::format("it may have {} tokens", kMaxCrewTokens));
  for (const auto& [crew, token] : listed.tokens) {
    require(is_crew_name(crew) && token.hash.size() == 2 * sizeof(Digest), name,
            fmt::format("an operator's name has 1 to {} bytes, and no slash or control character",
                        kMaxCrewNameBytes));
  }
  require(listed.state != ProductionState::kEnded ||
              (was != nullptr && listed.tokens.empty() && listed.settings.empty()),
          name, "it cannot begin as ended");
}

void forget_oldest_ended(ListedProductions& productions, const std::string& team) {
  std::set<std::pair<std::uint64_t, std::string>> ended;
  for (const auto& [name, listed] : productions) {
    if (listed.team == team && listed.state == ProductionState::kEnded) ended.emplace(listed.revision, name);
  }
  while (ended.size() > kMaxEndedProductions) productions.erase(ended.extract(ended.begin()).value().second);
}

struct Usage {
  int open = 0;
  int running = 0;
  int outputs = 0;
};

Usage usage_of(const Show& show, const std::string& team) {
  Usage usage;
  for (const auto& [name, listed] : roster_of(show).productions) {
    if (listed.team != team || listed.state == ProductionState::kEnded) continue;
    ++usage.open;
    if (!listed.is_running()) continue;
    ++usage.running;
    usage.outputs += static_cast<int>(show.productions.at(id_of(name)).outputs.size());
  }
  return usage;
}

/// A team whose quota has been lowered may still do whatever takes no more.
void check_quota(const Show& from, const Show& to, const ProductionTeam& team) {
  const Usage before = usage_of(from, team.name);
  const Usage after = usage_of(to, team.name);
  const auto limit = [&](int Usage::*count, int most, std::string_view what) {
    if (after.*count > std::max(most, before.*count))
      throw OverQuota(fmt::format("quota: {} may have {} {}, not {}", team.name, most, what, after.*count));
  };
  limit(&Usage::open, kMaxOpenProductions, "productions that have not ended");
  limit(&Usage::running, team.most_productions, "productions rigging or live");
  limit(&Usage::outputs, team.most_outputs, "outputs rigging or live");
}

/// The plant's own reasons name other teams' productions, and cures that only an engineer has.
void check_room(const Show& from, const Show& to) try {
  check_workers(from, to);
  check_cores(&from, to);
} catch (const InputError&) {
  throw OverQuota(
      "it does not fit the plant's machines beside what is running; use fewer outputs, or ask the engineer");
}

bool has_word(std::string_view text, const std::string& word) {
  const auto is_in_name = [&](std::size_t at) {
    return at < text.size() && (std::isalnum(static_cast<unsigned char>(text[at])) != 0 || text[at] == '-');
  };
  for (auto at = text.find(word); at != std::string_view::npos; at = text.find(word, at + 1)) {
    if (!is_in_name(at - 1) && !is_in_name(at + word.size())) return true;
  }
  return false;
}

Amendment make(const Version& in_force, const Show& from, const ListedProductions& changed) {
  const ShowFile& before = in_force.file;
  ShowFile file = before;
  file.plant = before.plant.value_or(SignedPlant{before.pins, before.approval});
  file.approval = {.follows = in_force.number, .by = "a team"};
  ListedProductions of_teams = before.pins.roster.of_teams;
  for (const auto& [name, listed] : changed) {
    of_teams[name] = listed;
    file.approval.teams[listed.team] = {};
    forget_oldest_ended(of_teams, listed.team);
  }
  std::map<Id, std::string> names;
  for (const auto& [name, listed] : roster_of(from).productions) names[id_of(name)] = name;
  for (const auto& [name, listed] : changed) {
    require(names.emplace(id_of(name), name).first->second == name, name,
            "its name happens to hash to the id of another; rename it");
  }
  file.pins = pins_with(before, from, std::move(of_teams));
  const ShowPtr to = read_show({.file = {.text = file.text, .hosts = file.hosts, .pins = file.pins}});
  for (const auto& [team, signature] : file.approval.teams)
    check_quota(from, *to, roster_of(from).teams.at(team));
  for (const auto& [name, listed] : changed) {
    if (listed.state == ProductionState::kBooked) check_booked(file, name);
  }
  check_reload(from, *to, nullptr, std::nullopt);
  check_room(from, *to);
  for (const auto& [id, node] : from.nodes) {
    if (const auto cause = why_restart(from, node, *to)) throw InputError(*cause);
  }
  std::set<Id> losers = productions_to_ask(from, *to);
  std::erase_if(losers, [&](Id id) { return !to->productions.contains(id); });
  for (const Id id : losers) {
    const std::string& name = from.productions.at(id).name;
    require(file.approval.teams.contains(roster_of(from).productions.at(name).team), name,
            "it would lose something that it may use");
  }
  return {std::move(file), to, std::move(losers)};
}

}  // namespace

Amendment amend(const Version& in_force, const Show& from, const ListedProductions& changed) {
  const Roster& roster = roster_of(from);
  for (const auto& [name, listed] : changed) check_listed(in_force, roster, name, listed);
  try {
    return make(in_force, from, changed);
  } catch (const OverQuota&) {
    throw;
  } catch (const InputError& error) {
    const auto is_strangers = [&](const auto& other) {
      // A name that the team has itself written tells it nothing.
      const auto knows_it = [&](const auto& own) {
        return own.second.team == other.second.team || has_word(own.first + own.second.settings, other.first);
      };
      return std::ranges::none_of(changed, knows_it) && has_word(error.what(), other.first);
    };
    if (std::ranges::none_of(roster.productions, is_strangers)) throw;
    throw InputError("settings: they clash with a production that is not this team's, as by an address");
  }
}

std::optional<std::string> why_not_teams_will(const Version& in_force, const ShowFile& file) try {
  const ListedProductions& before = in_force.file.pins.roster.of_teams;
  ListedProductions changed = file.pins.roster.of_teams;
  std::erase_if(changed, [&](const auto& each) {
    const ListedProduction* was = lookup(before, each.first);
    return was != nullptr && *was == each.second;
  });
  if (!file.plant) {
    if (file.pins.roster.of_teams == before) return std::nullopt;
    const ShowPtr to = read_show({.file = {.text = file.text, .hosts = file.hosts, .pins = file.pins}});
    const auto is_dropped = [&](const auto& each) {
      return roster_of(*to).teams.contains(each.second.team) &&
             !file.pins.roster.of_teams.contains(each.first);
    };
    if (changed.empty() && std::ranges::none_of(before, is_dropped)) return std::nullopt;
    return "it changes a team's production, which only that team's key may do";
  }
  const ShowPtr from = read_show(in_force);
  ShowFile due = amend(in_force, *from, changed).file;
  Parts parts;
  const FileListing listing = take_apart(file, parts);
  for (auto& [team, signature] : due.approval.teams) {
    if (!is_signed_by_team(listing, in_force.show, team, roster_of(*from).teams.at(team).key))
      return fmt::format("it changes a production of {}, which has not signed it", team);
    signature = file.approval.teams.at(team);
  }
  if (due == file && !changed.empty()) return std::nullopt;
  return "it changes more than its teams' own productions";
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace framelock
