// A NAT lets packets in only from where it has seen some go, and gives each socket an outside port of its
// own. So each worker of a receiver that dials out keeps sending to each worker of its replicas, which answer
// with media.
#pragma once

#include "media/worker_kit.h"

namespace framelock {

/// The sockets at the two ends of one way through a NAT.
struct SocketPair {
  Id router{};
  int router_worker = 0;
  Id receiver{};
  int receiver_worker = 0;
  Path path = kLan;

  auto operator<=>(const SocketPair&) const = default;
};

/// It names its own sockets and time, so a copy that is sent elsewhere or later draws nothing away.
struct Keepalive {
  SocketPair sockets;
  ShowTime sent;
};

/// A NAT that moves a socket to another port costs that path this long, and a round trip.
inline constexpr Duration kKeepalivePeriod = 100ms;

/// On each path on which this receiver has no address.
void send_keepalives(WorkerKit& kit, const Show& show, const NodeConfig& router, ShowTime now);

/// Empty unless it is authentic, recent, and was sent to this socket.
std::optional<Keepalive> open_keepalive(WorkerKit& kit, const Show& show, const Packet& packet, ShowTime now);

}  // namespace framelock
