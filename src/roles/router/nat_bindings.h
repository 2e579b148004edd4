#pragma once

#include "media/keepalive.h"

namespace framelock {

/// Where a keepalive came from.
struct NatBinding {
  Keepalive keepalive;
  Address outside;
};

/// The outside addresses of the workers of receivers that dial out.
class NatBindings {
 public:
  /// The newest keepalive counts, and of its copies the first. While copies come from several addresses, one
  /// from the host of `control` comes before any other, since the link has checked that.
  void hear(const NatBinding& binding, const Address& control);
  /// Lays the lanes from one of this router's workers to one of a receiver's. A path on which the receiver
  /// dials out has one only once it has called.
  void lay_lanes(Route& route, Id router, int router_worker, PeerLink to, Supply supply,
                 Duration time_left) const;

 private:
  struct Known : NatBinding {
    NatBinding newest;
    ShowTime raced_until;
  };

  std::map<SocketPair, Known> bindings_;
};

}  // namespace framelock
