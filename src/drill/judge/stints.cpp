#include "drill/judge/stints.h"

namespace framelock::drill {
namespace {

std::set<Id> hubs_of(const Show& show, std::span<const Id> routers) {
  std::set<Id> hubs;
  for (const Id router : routers) hubs.insert(show.nodes.at(router).site);
  return hubs;
}

}  // namespace

std::vector<Stint> stints_of(const Show& show, const Terms& terms, const Output& output) {
  std::vector<Stint> stints{{{ShowTime{}, kEndOfTime},
                             show.productions.at(output.production).routers,
                             {output.replicas.begin(), output.replicas.end()},
                             hubs_of(show, output.replicas)}};
  for (const Incident& move : terms.incidents) {
    if (move.kind != EventKind::kMoveProduction || move.production != output.production) continue;
    stints.back().span.end = move.span.begin;
    std::vector<Id> makers = move.routers;
    // Of routers in three hubs, the third only votes.
    if (hubs_of(show, makers).size() == makers.size()) makers.pop_back();
    stints.push_back({{move.span.end, kEndOfTime},
                      {move.routers.at(0), move.routers.at(1), move.routers.at(2)},
                      makers,
                      hubs_of(show, makers)});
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
