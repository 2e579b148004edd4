#include "drill/plan/lineup.h"

#include "show/input_error.h"

namespace framelock::drill {
namespace {

/// Each output starts on the cameras that the fewest others start on, taking the venues in turn. A
/// production's first outputs start on its cascades.
void allot_cameras(const Drill& drill, Lineup& lineup) {
  const auto passing = lifetimes(drill);
  const auto outputs = lineup.fullest(drill).outputs;
  std::map<std::string, int> uses;
  // Those with the fewest venues choose first, so that others do not take their only cameras.
  auto productions = drill.productions;
  std::ranges::stable_sort(productions, {}, [](const ProductionSpec& spec) { return spec.venues.size(); });
  for (const ProductionSpec& production : productions) {
    std::multimap<std::pair<int, int>, std::string> by_uses;
    const Range<Duration> needed = life_of_production(drill.events, production.name);
    for (const std::string& venue : production.venues) {
      for (int number = 1; number <= find_named(drill.venues, venue)->cameras; ++number) {
        const std::string camera = numbered(venue, "cam", number);
        const auto* life = lookup(passing, id_of(camera));
        if (life == nullptr || (life->low <= needed.low && life->high >= needed.high))
          by_uses.emplace(std::pair(uses[camera], number), camera);
      }
    }
    if (by_uses.empty())
      throw InputError(production.name + " needs a venue that is in the show for as long as it is");
    auto cascade = production.cascade.begin();
    for (const std::string& output : outputs) {
      if (!output.starts_with(production.name + '/')) continue;
      if (cascade != production.cascade.end()) lineup.initial[output].push_back(*cascade++);
      while (std::ssize(lineup.initial[output]) < production.layers) {
        auto least = by_uses.extract(by_uses.begin());
        lineup.initial[output].push_back(least.mapped());
        least.key().first = ++uses[least.mapped()];
        by_uses.insert(std::move(least));
      }
    }
  }
}

}  // namespace

Lineup Lineup::of(const Drill& drill) {
  Lineup lineup;
  const auto place = [&](const std::string& node, int workers) {
    lineup.machines.emplace(node, lineup.machines.size());
    if (workers > 0) lineup.workers[node] = workers;
  };
  for (const SiteSpec& venue : drill.venues) {
    for (const std::string& gateway : drill.nodes_named(venue.name)) place(gateway, venue.workers);
    for (const std::string& receiver : drill.receivers_at(venue)) place(receiver, venue.receiver_workers);
    for (int number = 1; number <= venue.cameras; ++number)
      lineup.cameras.push_back(numbered(venue.name, "cam", number));
  }
  for (const SiteSpec& hub : drill.hubs) {
    for (const std::string& router : drill.nodes_named(hub.name)) place(router, hub.workers);
    place(hub.name + "/desk", 0);
    for (const std::string& receiver : drill.receivers_at(hub)) place(receiver, hub.receiver_workers);
  }
  for (const ProductionSpec& spec : drill.productions) {
    for (int number = 1; number <= spec.outputs; ++number)
      lineup.outputs.push_back(numbered(spec.name, "out", number));
    if (!spec.routers.empty()) lineup.routers[spec.name] = spec.routers;
    if (!spec.carriers.empty()) lineup.carriers[spec.name] = spec.carriers;
  }
  for (const Event& event : drill.events) {
    if (adds_site(event.kind)) lineup.absent_sites.insert(event.site);
    if (event.kind == EventKind::kAddProduction) lineup.absent_productions.insert(event.production);
  }
  allot_cameras(drill, lineup);
  return lineup;
}

Lineup Lineup::fullest(const Drill& drill) const {
  Lineup all = *this;
  all.absent_sites.clear();
  all.absent_productions.clear();
  for (const Event& event : drill.events) {
    if (event.kind == EventKind::kAddCamera || event.kind == EventKind::kAddOutput)
      all.apply(drill, event, {});
  }
  return all;
}

void Lineup::apply(const Drill& drill, const Event& event, ShowTime now) {
  if (event.kind == EventKind::kAddCamera) cameras.push_back(event.cameras.front());
  if (event.kind == EventKind::kRemoveCamera) std::erase(cameras, event.cameras.front());
  if (event.kind == EventKind::kAddOutput) outputs.push_back(event.output);
  if (event.kind == EventKind::kRemoveOutput) std::erase(outputs, event.output);
  if (!event.site.empty()) absent_sites.insert(event.site);
  if (adds_site(event.kind)) absent_sites.erase(event.site);
  if (event.kind == EventKind::kAddProduction) absent_productions.erase(event.production);
  if (event.kind == EventKind::kRemoveProduction) absent_productions.insert(event.production);
  if (event.kind == EventKind::kMoveProduction) routers[event.production] = event.routers;
  if (event.kind == EventKind::kSetCarriers) carriers[event.production] = event.routers;
  if (event.kind == EventKind::kSetDelay)
    delay_changes[event.production] = {drill.rate.frame_from(now + kTimeToAir), event.amount};
  if (event.kind == EventKind::kMove) machines[event.nodes.front()] = spare_machine(drill, event);
}

int Lineup::spare_machine(const Drill& drill, const Event& event) const {
  return static_cast<int>(std::ssize(machines) + std::count_if(drill.events.data(), &event, needs_machine));
}

std::map<Id, Range<Duration>> lifetimes(const Drill& drill) {
  std::map<Id, Range<Duration>> lives;
  const auto confine = [&](const std::string& name, Range<Duration> to) {
    if (to.low == kAlways.low && to.high == kAlways.high) return;
    auto& life = lives.emplace(id_of(name), kAlways).first->second;
    life = {std::max(life.low, to.low), std::min(life.high, to.high)};
  };
  for (const SiteSpec& venue : drill.venues) {
    const Range<Duration> life = life_of_site(drill.events, venue.name);
    for (int number = 1; number <= venue.cameras; ++number)
      confine(numbered(venue.name, "cam", number), life);
  }
  for (const ProductionSpec& spec : drill.productions) {
    const Range<Duration> life = life_of_production(drill.events, spec.name);
    for (int number = 1; number <= spec.outputs; ++number) confine(numbered(spec.name, "out", number), life);
  }
  for (const Event& event : drill.events) {
    const bool adds = event.kind == EventKind::kAddCamera || event.kind == EventKind::kAddOutput;
    if (!adds && event.kind != EventKind::kRemoveCamera && event.kind != EventKind::kRemoveOutput) continue;
    const std::string& name = event.output.empty() ? event.cameras.front() : event.output;
    confine(name, (event.output.empty() ? life_of_site : life_of_production)(drill.events, owner_of(name)));
    confine(name, {adds ? event.at + kTimeToAir : kAlways.low, adds ? kAlways.high : event.at});
  }
  return lives;
}

std::map<Id, Range<Duration>> tenures(const Drill& drill, const Show& show) {
  auto tenures = lifetimes(drill);
  for (auto& [id, tenure] : tenures) tenure.high -= show.outputs.contains(id) ? kTimeToAir : 0s;
  return tenures;
}

}  // namespace framelock::drill
