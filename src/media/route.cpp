#include "media/route.h"

namespace framelock {

void Route::add_lanes(const NodeConfig& peer, const LinkHealth& link, Id stream, Duration budget) {
  for (Path path = 0; path <= kMaxPaths; ++path) {
    const PathHealth& health = link.paths[path];
    if (!health.up || health.delay >= budget) continue;
    lanes.push_back(Lane::to(peer, path, health.address, stream));
    quickest = std::min(quickest, health.delay);
  }
}

std::vector<Id> Route::peers() const {
  std::vector<Id> all;
  for (const Lane& lane : lanes) {
    if (all.empty() || all.back() != lane.peer) all.push_back(lane.peer);
  }
  return all;
}

LinkHealth hoping_for_the_best(LinkHealth link) {
  for (PathHealth& path : link.paths) path.up = path.delay > 0ms;
  return link;
}

std::vector<Id> holders_of(const Site& hub, Id camera) {
  // With three, a dead router takes a third of the packets, which a code of twice the size rides out.
  constexpr std::size_t kHolders = 3;
  std::vector<Id> holders = hub.routers;
  if (holders.size() <= kHolders) return holders;
  // Rendezvous hashing, so that adding a router moves few cameras.
  std::ranges::partial_sort(holders, holders.begin() + kHolders, {}, [&](Id router) {
    return XXH32(&router, sizeof router, static_cast<std::uint32_t>(camera));
  });
  holders.resize(kHolders);
  return holders;
}

}  // namespace framelock
