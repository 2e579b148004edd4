#include "venue/frame_dealer.h"

#include <set>

#include "show/placing/worker_placement.h"

namespace framelock {

FrameDealer::FrameDealer(const Show& show, std::vector<Id> sources, const FrameDealer& before) {
  std::erase_if(sources, [&](Id source) { return placed_as(show, source) != source; });
  std::set<int> taken;
  for (const Id source : sources) {
    if (const int* place = lookup(before.places_, source)) taken.insert(places_[source] = *place);
  }
  // So the largest frames are in one team.
  std::ranges::stable_sort(sources, std::greater{}, [&](Id source) { return show.flows.at(source).mbps; });
  int free = 0;
  for (const Id source : sources) {
    while (taken.contains(free)) ++free;
    if (places_.emplace(source, free).second) ++free;
  }
}

int FrameDealer::worker_for(Id source, FrameNumber frame, int workers) const {
  const int* place = lookup(places_, source);
  if (place == nullptr) return worker_for_frame(source, frame, workers);
  const auto team = static_cast<Id>(*place / workers);
  return (worker_for_frame(team, frame, workers) + *place) % workers;
}

}  // namespace framelock
