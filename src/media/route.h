// The ways by which one copy of a stream travels.
#pragma once

#include "link/health.h"
#include "show/show.h"

namespace framelock {

/// One path to one worker of one node.
struct Lane {
  Id peer{};
  Path path = kLan;
  Address address;

  static Lane to(const NodeConfig& peer, Path path, const Address& control, Id stream) {
    return {peer.id, path, control.plus(1 + peer.worker_for(stream))};
  }
};

/// The sudden failure that a copy has the parity to ride out, on top of its usual loss.
enum class Cover : std::uint8_t { kLossOnly, kAnyPath, kAnyPathOrPeer };

struct Route {
  Protection protection = Protection::kCoded;
  Cover cover = Cover::kAnyPath;
  double loss = 0;  ///< Of a typical lane.
  std::vector<Lane> lanes;
  Duration quickest = kMaxDelay;  ///< The delay of its best lane.

  /// Adds the paths to `peer` that are up, and quick enough to arrive within `budget`.
  void add_lanes(const NodeConfig& peer, const LinkHealth& link, Id stream, Duration budget);
  /// In order, each once.
  std::vector<Id> peers() const;
};

/// The same link, with all its paths taken to be up. When no path seems to be, it may be
/// only that a few probes in a row were lost, and sending blind costs no frame if so.
LinkHealth hoping_for_the_best(LinkHealth link);

/// The routers of a hub over which a camera's packets are spread: all of them, or the three that it hashes
/// to.
std::vector<Id> holders_of(const Site& hub, Id camera);

}  // namespace framelock
