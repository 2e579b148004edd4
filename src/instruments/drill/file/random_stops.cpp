// `[random_stops]`: machines that keep stopping for a moment, as rented ones do.
#include <fmt/core.h>

#include <set>

#include "drill/file/dice.h"
#include "drill/file/readers.h"

namespace framelock::drill {
namespace {

constexpr std::int64_t kMaxStops = 200'000;
/// From the end of a stop until its machine has caught up, and can cover for another.
constexpr Duration kCatchingUp = 150ms;
/// The same after any other fault.
constexpr Duration kRecovery = 3s;

using Nodes = std::vector<std::string>;

/// Of a team, only one may be stopped at a time. It is a pair of twins, or routers that may share a
/// production. A router may be in several.
class Teams {
 public:
  Teams(const Drill& drill, const std::vector<Event>& faults) {
    const auto moves_away = [&](const Event& event) {
      return std::ranges::any_of(event.routers, [&](const std::string& router) {
        return owner_of(router) != find_named(drill.productions, event.production)->hub;
      });
    };
    const auto may_be_anywhere = [](const ProductionSpec& spec) {
      return spec.survive_hub && spec.routers.empty();
    };
    const bool hubs_share =
        std::ranges::any_of(drill.productions, may_be_anywhere) || std::ranges::any_of(faults, moves_away);
    for (const auto* sites : {&drill.venues, &drill.hubs}) {
      for (const SiteSpec& site : *sites) {
        for (const std::string& node : drill.nodes_at(site)) names_[node] = {node};
        for (const std::string& node : drill.receivers_at(site)) names_[node] = {site.name + "/receiver"};
        for (const std::string& node : drill.nodes_named(site.name))
          names_[node] = {site.routers > 0 && hubs_share ? "" : site.name};
      }
    }
    for (const ProductionSpec& production : drill.productions) {
      for (const std::string& router : production.routers) names_.at(router).push_back('/' + production.name);
    }
    for (const Event& fault : faults) {
      for (Team* team : of(fault.nodes))
        team->faults.push_back({fault.at, fault.at + fault.lasts.value_or(kMaxDuration) + kRecovery});
    }
  }

  /// `at` if those nodes may stop then, and otherwise a later time to try.
  Duration next_chance(const Nodes& nodes, Duration at, Duration lasts) {
    for (const Team* team : of(nodes)) {
      at = std::max(at, team->free_from);
      for (const auto [begin, end] : team->faults)
        at = at < end && begin < at + lasts + kCatchingUp ? end : at;
    }
    return at;
  }

  void note(const Event& stop) {
    for (Team* team : of(stop.nodes)) team->free_from = stop.at + *stop.lasts + kCatchingUp;
  }

 private:
  struct Team {
    std::vector<Range<Duration>> faults;
    Duration free_from{};
  };
  std::vector<Team*> of(const Nodes& nodes) {
    std::vector<Team*> teams;
    for (const std::string& node : nodes) {
      for (const std::string& name : names_.at(node)) teams.push_back(&teams_[name]);
    }
    return teams;
  }

  std::map<std::string, std::vector<std::string>> names_;  ///< Of each node's teams.
  std::map<std::string, Team> teams_;
};

/// The nodes of each machine that the table names.
std::set<Nodes> read_machines(const Setting& table, const Drill& drill) {
  std::set<Nodes> machines;
  for (const std::string& node : table["node"] ? read_nodes(table["node"], drill) : drill.all_nodes()) {
    const HostSpec* host = drill.host_of(node);
    machines.insert(host != nullptr ? host->nodes : Nodes{node});
  }
  return machines;
}

}  // namespace

std::vector<Event> draw_stops(const Setting& table, const Drill& drill, const std::vector<Event>& others) {
  if (!table) return {};
  const Duration every = table["every_s"].seconds(100ms, 24h, 4s);
  const Range<Duration> lengths = read_range(table["for_ms"], 1ms, kMaxLinkDelay, {10ms, 120ms});
  const std::set<Nodes> machines = read_machines(table, drill);
  if (drill.duration / every * std::ssize(machines) > kMaxStops)
    table["every_s"].fail(fmt::format("makes more than {} stops", kMaxStops));

  Dice dice(drill.seed, "stops");
  Teams teams(drill, others);
  std::multimap<Duration, const Nodes*> next;
  for (const Nodes& machine : machines) next.emplace(dice.within({0s, every}), &machine);
  std::vector<Event> stops;
  while (next.begin()->first < drill.duration) {
    const auto [at, machine] = *next.begin();
    next.erase(next.begin());
    Event stop{.kind = EventKind::kPause,
               .at = at,
               .lasts = dice.within(lengths),
               .nodes = *machine,
               .is_routine = true};
    if (const Duration chance = teams.next_chance(*machine, at, *stop.lasts); chance > at) {
      next.emplace(chance, machine);
      continue;
    }
    next.emplace(at + dice.within({every / 2, every * 3 / 2}), machine);
    std::erase_if(stop.nodes, [&](const std::string& node) {
      const Range<Duration> life = life_of_site(others, owner_of(node));
      return stop.at < life.low || stop.at >= life.high;
    });
    teams.note(stop);
    if (!stop.nodes.empty()) stops.push_back(std::move(stop));
  }
  return stops;
}

}  // namespace framelock::drill
