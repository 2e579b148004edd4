#include "router/nat_bindings.h"

namespace framelock {

void NatBindings::hear(const NatBinding& binding, const Address& control) {
  constexpr Duration kRaceLasts = 5s;
  Known& known = bindings_[binding.keepalive.sockets];
  const ShowTime sent = binding.keepalive.sent;
  if (sent > known.newest.keepalive.sent) {
    known.newest = binding;
  } else if (binding.outside != known.newest.outside) {
    known.raced_until = known.newest.keepalive.sent + kRaceLasts;
  }
  const bool is_at_control = binding.outside.ip == control.ip;
  const bool goes_by_host = sent < known.raced_until && is_at_control != (known.outside.ip == control.ip);
  if (goes_by_host ? is_at_control : sent > known.keepalive.sent) static_cast<NatBinding&>(known) = binding;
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
