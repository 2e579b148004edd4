#include "router/nat_bindings.h"

namespace framelock {

void NatBindings::hear(const NatBinding& binding) {
  NatBinding& known = bindings_[binding.keepalive.sockets];
  if (binding.keepalive.sent > known.keepalive.sent) known = binding;
}

void NatBindings::lay_lanes(Route& route, Id router, int router_worker, PeerLink to, Supply supply,
                            Duration time_left) const {
  const auto binding_on = [&](Path path) {
    return lookup(bindings_, SocketPair{router, router_worker, to.peer->id, to.worker.value(), path});
  };
  for (Path path = 1; path < static_cast<Path>(to.peer->paths.size()); ++path) {
    if (to.peer->dials_out(path) && binding_on(path) == nullptr) to.link.paths.at(path) = {};
  }
  route.lay_lanes({to}, supply, time_left);
  for (Lane& lane : route.lanes) {
    if (to.peer->dials_out(lane.path)) lane.address = binding_on(lane.path)->outside;
  }
}

}  // namespace framelock
