#include "show/placing/worker_placement.h"

#include <algorithm>
#include <functional>

#include "show/show.h"

namespace framelock {

Id placed_as(const Show& show, Id flow) {
  const Flow* known = lookup(show.flows, flow);
  return known != nullptr && known->essence == Essence::kSound ? known->source : flow;
}

int worker_for_frame(Id flow, FrameNumber frame, int workers) {
  const auto count = static_cast<std::uint64_t>(workers);
  const auto number = static_cast<std::uint64_t>(frame);
  // Each round of frames starts at a new worker. Otherwise two flows that met once would meet at every frame,
  // and one that skips frames might keep to one worker.
  const std::uint64_t round = number / count;
  const std::uint64_t first = XXH3_64bits_withSeed(&round, sizeof round, static_cast<std::uint32_t>(flow));
  return static_cast<int>((first % count + number % count) % count);
}

WorkerPlacement place_on_workers(std::vector<Load> loads, int workers, const WorkerPlacement& before) {
  std::ranges::stable_sort(loads, std::greater{}, &Load::mbps);
  WorkerPlacement placement;
  std::vector<double> mbps(workers);
  const auto put = [&](const Load& load, int worker) {
    if (placement.emplace(load.subject, worker).second) mbps[worker] += load.mbps;
  };
  for (const Load& load : loads) {
    const auto was = before.find(load.subject);
    if (was != before.end() && was->second >= 0 && was->second < workers) put(load, was->second);
  }
  for (const Load& load : loads) put(load, static_cast<int>(std::ranges::min_element(mbps) - mbps.begin()));
  return placement;
}

}  // namespace framelock
