// Reads the teams and the states of productions, and holds each team's productions to what it is allowed.
#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "show/draft.h"
#include "show/keys/bundle_file.h"

namespace framelock {
namespace {

using Json = nlohmann::json;

constexpr int kMaxTeams = 200;
/// With a colon and an operator's name it must fit the 64 bytes of a token's.
constexpr std::size_t kMaxTeamNameBytes = 24;

/// The rest choose routers, or name files and secrets on the plant's machines.
constexpr auto kKeysForTeams = std::to_array<std::string_view>({"camera",
                                                                "carry",
                                                                "cascade",
                                                                "channel_order",
                                                                "channels",
                                                                "count",
                                                                "cuts",
                                                                "data",
                                                                "delay_change",
                                                                "delay_ms",
                                                                "deliver",
                                                                "fallback",
                                                                "fallback_after_ms",
                                                                "follow",
                                                                "follows",
                                                                "format",
                                                                "frame",
                                                                "hub",
                                                                "id",
                                                                "initial",
                                                                "interface",
                                                                "label",
                                                                "layer",
                                                                "layers",
                                                                "mark_repeats",
                                                                "mix",
                                                                "name",
                                                                "on_air",
                                                                "output",
                                                                "outputs",
                                                                "packet_us",
                                                                "ptp",
                                                                "receiver",
                                                                "rtp",
                                                                "salvo",
                                                                "shuffle",
                                                                "slack_ms",
                                                                "sound",
                                                                "stamp",
                                                                "survive",
                                                                "to",
                                                                "ttl",
                                                                "twin",
                                                                "venues",
                                                                "window_ms"});

AddressBlock read_block(const Setting& item) {
  const std::string text = item.text();
  const std::size_t slash = text.find('/');
  const auto first = Address::parse_ip(text.substr(0, slash));
  const int most = first && first->v6 ? 128 : 32;
  int bits = most;
  if (slash != std::string::npos) std::from_chars(text.data() + slash + 1, text.data() + text.size(), bits);
  if (!first || bits < 0 || bits > most ||
      (slash != std::string::npos && text.substr(slash + 1) != std::to_string(bits)))
    item.fail(R"(must be an IP address or a network, such as "239.10.1.0/24")");
  return {*first, bits};
}

ProductionTeam read_team(const Draft& draft, const Setting& table) {
  ProductionTeam team{.name = table["name"].name(), .key = read_secret(table["key"])};
  if (team.name.size() > kMaxTeamNameBytes || team.name.find(':') != std::string::npos)
    table["name"].fail(fmt::format("may have {} bytes, and no colon", kMaxTeamNameBytes));
  team.prefix = table["prefix"].name(team.name + "-");
  for (const Setting& name : table["venues"].list()) team.venues.push_back(draft.venue(name).name);
  if (team.venues.empty()) table["venues"].fail("must name the venues whose cameras the team may use");
  for (const Setting& item : table["rtp_to"].list()) team.rtp_to.push_back(read_block(item));
  team.most_productions = table["productions"].count(0, kMaxOutputs, 4);
  team.most_outputs = table["outputs"].count(0, kMaxOutputs, 16);
  for (const auto& [name, other] : draft.roster.teams) {
    if (name == team.name) table["name"].fail("another team has this name");
    if (other.key == team.key) table["key"].fail(fmt::format("is the key of {} too", name));
    if (other.prefix.starts_with(team.prefix) || team.prefix.starts_with(other.prefix))
      table["prefix"].fail(fmt::format("would give it some of the names of {}", name));
  }
  return team;
}

void list_plant_production(Draft& draft, const Setting& table) {
  const std::string name = table["name"].name();
  const auto state = state_named(table["state"].text("live"));
  if (!state) table["state"].fail(R"(must be "booked", "rigging", "live" or "ended")");
  if (!draft.roster.productions.emplace(name, ListedProduction{.state = *state}).second)
    table["name"].fail(fmt::format("another production, \"{}\", has this name or its id", name));
  for (const auto& [team_name, team] : draft.roster.teams) {
    if (name.starts_with(team.prefix))
      table["name"].fail(fmt::format(R"(names that begin with "{}" are {}'s)", team.prefix, team_name));
  }
  if (*state == ProductionState::kLive) return;
  for (const Setting& venue : table["venues"].list()) draft.roster.resting_venues.insert(venue.text());
  if (table["venues"]) return;
  for (const Id venue : draft.show.venue_order) draft.roster.resting_venues.insert(draft.show.name_of(venue));
}

void check_keys(const std::string& production, const Json& value) {
  if (value.is_array()) {
    for (const Json& item : value) check_keys(production, item);
  } else if (value.is_object()) {
    for (const auto& [key, inner] : value.items()) {
      if (std::ranges::count(kKeysForTeams, key) == 0) {
        throw InputError(fmt::format("{}: {}: is not a key that a team may set; those are {}", production,
                                     key.substr(0, 64), fmt::join(kKeysForTeams, ", ")));
      }
      if (key != "window_ms") check_keys(production, inner);  // Its keys are sites.
    }
  }
}

Setting team_table(const Draft& draft, const Setting& file, const std::string& name) {
  const ListedProduction& listed = draft.roster.productions.at(name);
  const ProductionTeam& team = draft.roster.teams.at(listed.team);
  Json settings = parse_settings(name, listed.settings);
  check_keys(name, settings);
  if (settings.contains("name")) throw InputError(name + ": name: is not a setting, and cannot change");
  settings["name"] = name;
  settings.emplace("venues", team.venues);
  Setting table = file.beside(settings, name);
  if (table["name"].name() != name || !name.starts_with(team.prefix))
    table["name"].fail(fmt::format(R"(the names of {} begin with "{}")", team.name, team.prefix));
  if (lookup_named(draft.show.sites, name) != nullptr) table["name"].fail("a hub or venue has this name");
  for (const Setting& venue : table["venues"].list()) {
    if (std::ranges::count(team.venues, composed(venue.text())) == 0)
      venue.fail(fmt::format(R"("{}" is not one of the venues of {})", venue.text(), team.name));
  }
  for (const Setting& output : table["cascade"].list()) {
    if (!composed(output.text()).starts_with(team.prefix))
      output.fail(fmt::format(R"("{}" is not an output of {})", output.text(), team.name));
  }
  return table;
}

}  // namespace

void read_roster(Draft& draft, const Setting& file) {
  Roster& roster = draft.roster;
  if (std::ssize(file["team"].list()) > kMaxTeams)
    file["team"].fail(fmt::format("a show may have at most {} teams", kMaxTeams));
  for (const Setting& table : file["team"].list()) {
    const ProductionTeam team = read_team(draft, table);
    roster.resting_venues.insert(team.venues.begin(), team.venues.end());
    roster.teams[team.name] = team;
  }
  if (file["production"].list().empty() && roster.teams.empty())
    file["production"].fail("a show needs at least one [[production]]");
  for (const Setting& table : file["production"].list()) list_plant_production(draft, table);
  // A team's productions leave the show with it.
  for (const auto& [name, listed] : draft.pins.roster.of_teams) {
    if (roster.teams.contains(listed.team) && !roster.productions.emplace(name, listed).second)
      file["team"].fail(fmt::format(R"({} has a production "{}", and so has this file)", listed.team, name));
  }
  roster.taken_again = draft.pins.roster.taken_again;
}

std::vector<Setting> production_tables(const Draft& draft, const Setting& file) {
  std::map<std::string, Setting> of_plant;
  std::vector<std::string> names;
  for (const Setting& table : file["production"].list())
    of_plant.emplace(names.emplace_back(table["name"].name()), table);
  for (const auto& [name, listed] : draft.roster.productions) {
    if (!listed.team.empty()) names.push_back(name);
  }
  std::erase_if(names, [&](const std::string& name) {
    const bool is_running = draft.roster.productions.at(name).is_running();
    if (!is_running && draft.trial.empty() && of_plant.contains(name)) of_plant.at(name).pass_over();
    return !is_running;
  });
  if (!draft.trial.empty()) names = {draft.trial};

  std::vector<Setting> tables;
  while (tables.size() < names.size()) {
    const std::string name = names[tables.size()];
    tables.push_back(of_plant.contains(name) ? of_plant.at(name) : team_table(draft, file, name));
    if (draft.trial.empty()) continue;
    for (const Setting& output : tables.back()["cascade"].list()) {
      const std::string upstream = composed(output.text().substr(0, output.text().find('/')));
      const ListedProduction* listed = lookup(draft.roster.productions, upstream);
      if (listed != nullptr && listed->state != ProductionState::kEnded &&
          std::ranges::count(names, upstream) == 0)
        names.push_back(upstream);
    }
  }
  return tables;
}

void check_team_production(const Draft& draft, const Setting& table, std::size_t stills_before) {
  const Show& show = draft.show;
  const std::string name = table["name"].name();
  const ProductionTeam* team = lookup(draft.roster.teams, draft.roster.productions.at(name).team);
  if (team == nullptr) return;
  // A still is the whole show's, so no team may bring one or take it away.
  if (show.stills.size() != stills_before)
    table["fallback"].fail("may name only those stills that the plant's file lists under `stills`");
  for (const Id id : show.productions.at(id_of(name)).outputs) {
    for (const Delivery& delivery : show.outputs.at(id).deliveries) {
      const std::string site = show.name_of(show.nodes.at(delivery.receiver).site);
      if (show.is_at_venue(delivery.receiver) && std::ranges::count(team->venues, site) == 0)
        table["deliver"].fail(fmt::format(R"("{}" is not one of the venues of {})", site, team->name));
      for (const RtpOutput& rtp : delivery.rtp) {
        for (const Address& to : rtp.layers) {
          if (std::ranges::none_of(team->rtp_to, [&](const auto& block) { return block.contains(to); }))
            table.fail(fmt::format("{} is not in the `rtp_to` of {}", to.to_string(), team->name));
        }
      }
    }
  }
  table.reject_unknown_keys();
}

void finish_roster(Draft& draft) {
  Show& show = draft.show;
  std::set<std::string>& resting = draft.roster.resting_venues;
  const auto use = [&](Id site) {
    const std::string name = show.name_of(site);
    resting.erase(name.substr(0, name.find('/')));
  };
  std::erase_if(resting, [&](const std::string& name) {
    const Site* site = lookup_named(show.sites, name);
    return site == nullptr || std::ranges::count(show.venue_order, site->id) == 0;
  });
  for (const auto& [id, production] : show.productions) {
    if (draft.roster.productions.at(production.name).state != ProductionState::kLive) continue;
    std::ranges::for_each(production.venues, use);
    for (const Id output : production.outputs) {
      for (const Delivery& delivery : show.outputs.at(output).deliveries)
        use(show.nodes.at(delivery.receiver).site);
    }
  }
  show.roster = std::make_shared<const Roster>(draft.roster);
}

}  // namespace framelock
