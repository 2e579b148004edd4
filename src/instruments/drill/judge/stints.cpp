#include "drill/judge/stints.h"

#include "schedule/nomination.h"
#include "show/placing/seats.h"

namespace framelock::drill {
namespace {

std::set<Id> hubs_of(const Show& show, std::span<const Id> routers) {
  std::set<Id> hubs;
  for (const Id router : routers) hubs.insert(show.nodes.at(router).site);
  return hubs;
}

/// A replica that is away for long enough loses its seat to a spare.
void add_spares(const Show& show, const Output& output, const Incident& fault, std::vector<Stint>& stints) {
  if (!fault.withholds_packets() || fault.span.end + fault.recover - fault.span.begin < schedule::kDeadAfter)
    return;
  Stint next = stints.back();
  for (const Id maker : stints.back().makers) {
    if (std::ranges::count(fault.subjects, maker) == 0) continue;
    for (const Id spare : spares_for(show, show.productions.at(output.production), maker)) {
      if (std::ranges::count(next.makers, spare) == 0) next.makers.push_back(spare);
    }
  }
  if (next.makers == stints.back().makers) return;
  next.span.begin = stints.back().span.end = std::max(next.span.begin, fault.span.begin);
  stints.push_back(std::move(next));
}

}  // namespace

std::vector<Stint> stints_of(const Show& show, const Terms& terms, const Output& output) {
  std::vector<Stint> stints{{{ShowTime{}, kEndOfTime},
                             show.productions.at(output.production).routers,
                             {output.replicas.begin(), output.replicas.end()},
                             hubs_of(show, output.replicas),
                             show.productions.at(output.production).carriers}};
  for (const Incident& incident : terms.incidents) {
    if (stints.back().carriers.empty()) add_spares(show, output, incident, stints);
    if (incident.production != output.production) continue;
    Stint next = stints.back();
    next.span = {incident.span.end, kEndOfTime};
    stints.back().span.end = incident.span.begin;
    if (incident.kind == EventKind::kSetCarriers) {
      next.makers = next.carriers = incident.routers;
    } else {
      std::ranges::copy(incident.routers, next.routers.begin());
    }
    if (incident.kind == EventKind::kMoveProduction && next.carriers.empty()) {
      next.makers = incident.routers;
      // Of routers in three hubs, the third only votes.
      if (hubs_of(show, next.makers).size() == next.makers.size()) next.makers.pop_back();
    }
    next.hubs = hubs_of(show, next.makers);
    stints.push_back(std::move(next));
  }
  return stints;
}

std::map<Id, std::vector<Span>> times_by_hub(const std::vector<Stint>& stints) {
  std::map<Id, std::vector<Span>> times;
  for (auto stint = stints.begin(); stint != stints.end(); ++stint) {
    for (const Id hub : stint->hubs) {
      if (stint == stints.begin() || !stint[-1].hubs.contains(hub)) times[hub].push_back(stint->span);
      times[hub].back().end = stint->span.end;
    }
  }
  return times;
}

}  // namespace framelock::drill
