#include "tally/venue_share.h"

#include <algorithm>

namespace framelock {

std::set<Id> productions_showing(const Show& show, Id venue) {
  const auto uses_venue = [&](Id id) {
    return std::ranges::count(show.productions.at(id).venues, venue) > 0;
  };
  std::set<Id> showing;
  for (const Id id : show.production_order) {
    if (std::ranges::any_of(with_upstream(show, {id}), uses_venue)) showing.insert(id);
  }
  return showing;
}

Routing share_of(const Show& show, Id venue, const std::set<Id>& showing, const Routing& routing) {
  const auto visible = [&](std::vector<Id> sources) {
    std::erase_if(sources, [&](Id source) {
      if (const OutputFlow* flow = lookup(show.output_flows, source))
        return !showing.contains(show.outputs.at(flow->output).production);
      const Flow* flow = lookup(show.flows, source);
      return flow == nullptr || flow->site != venue;
    });
    return sources;
  };
  Routing share;
  for (const auto& [flow, all] : routing) {
    Crosspoints own{.preview = visible(all.preview)};
    std::vector<Id> before;
    for (const auto& [frame, sources] : all.program) {
      if (std::vector<Id> shown = visible(sources); shown != before)
        own.program[frame] = before = std::move(shown);
    }
    if (own == Crosspoints{}) continue;
    own.at_mixer = all.at_mixer;
    share[flow] = std::move(own);
  }
  return share;
}

}  // namespace framelock
