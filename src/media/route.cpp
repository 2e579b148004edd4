#include "media/route.h"

namespace framelock {

Route route_to(const NodeConfig& peer, const LinkHealth& link, Id stream, Duration budget) {
  Route route{.quickest = budget};
  for (Path path = 0; path <= kMaxPaths; ++path) {
    const PathHealth& health = link.paths[path];
    if (!health.up || health.delay >= budget) continue;
    route.lanes.push_back({peer.id, path, health.address.plus(1 + peer.worker_for(stream))});
    route.quickest = std::min(route.quickest, health.delay);
  }
  return route;
}

std::vector<Leg> allot_rows(const Route& route, const Shape& shape) {
  std::vector<Leg> legs;
  for (const Lane& lane : route.lanes) legs.push_back({lane, first_rows(shape.data_rows)});
  return legs;
}

}  // namespace framelock
