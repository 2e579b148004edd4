#include "drill/judge/terms.h"

#include "drill/plan/lineup.h"
#include "drill/plan/network.h"

namespace framelock::drill {
namespace {

/// One path may fail in any way. All of them together may be a little worse than usual.
bool does_little_harm(const Event& event) {
  constexpr double kMildLoss = 0.05;
  constexpr Duration kMildDelay = 5ms;
  using enum EventKind;
  if (event.links.paths.size() == 1) return true;
  if (event.bit_errors > 0) return false;
  if (event.kind == kLoss || event.kind == kCorrupt) return event.share * event.loss_burst <= kMildLoss;
  return (event.kind == kDelay || event.kind == kJitter) && event.amount <= kMildDelay;
}

}  // namespace

Incident Incident::of(const Event& event, ShowTime start) {
  const ShowTime begin = start + event.at;
  Incident incident{.kind = event.kind == EventKind::kMove ? EventKind::kKill : event.kind,
                    .span = {begin, event.lasts ? begin + *event.lasts : kEndOfTime},
                    .recover = event.recover,
                    .is_mild = does_little_harm(event)};
  for (const auto& name : event.nodes) incident.subjects.push_back(id_of(name));
  for (const auto& name : event.cameras) incident.subjects.push_back(id_of(name));
  for (const auto& name : event.excuses) incident.excuses.push_back(id_of(name));
  for (const auto& name : {event.links.first, event.links.second}) {
    if (!name.empty() && name != kAnySite) incident.sites.push_back(id_of(name));
  }
  if (event.kind == EventKind::kMoveProduction) {
    incident.span.end = begin + kTimeToMove;
    incident.production = id_of(event.production);
    for (const auto& name : event.routers) incident.routers.push_back(id_of(name));
  }
  return incident;
}

bool Incident::is_fault() const { return kind != EventKind::kBurst && !is_change(kind); }

bool Incident::withholds_packets() const {
  using enum EventKind;
  return !is_mild &&
         std::ranges::count(
             std::array{kKill, kPause, kIsolate, kCut, kLoss, kCorrupt, kLimit, kDelay, kJitter}, kind) > 0;
}

Terms Terms::of(const Drill& drill, Span judged) {
  Terms terms{.judged = judged, .expect = drill.expect, .patience = drill.operators.patience};
  for (const Event& event : drill.events) terms.incidents.push_back(Incident::of(event, judged.begin));
  for (const SiteSpec& hub : drill.hubs) terms.continents[id_of(hub.name)] = hub.continent;
  std::map<Id, std::set<Path>> paths;
  for (const LinkSettings& link : plan_network(drill).links) {
    if (link.loss < 1) paths[link.name.from].insert(link.name.path);
  }
  for (const SiteSpec& venue : drill.venues) {
    terms.venue_paths[id_of(venue.name)] = static_cast<int>(paths[id_of(venue.name)].size());
    for (int number = 1; number <= venue.free_cameras; ++number)
      terms.free_cameras.insert(id_of(numbered(venue.name, "cam", number)));
  }
  for (const auto& [id, life] : drill::lifetimes(drill))
    terms.lifetimes[id] = {judged.begin + life.low, judged.begin + life.high};
  return terms;
}

Span Terms::judged_for(Id output_or_camera) const {
  const Span* life = lookup(lifetimes, output_or_camera);
  if (life == nullptr) return judged;
  return {std::max(judged.begin, life->begin), std::min(judged.end, life->end)};
}

}  // namespace framelock::drill
