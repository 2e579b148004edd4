// The socket that stands for one real port of a node.
#pragma once

#include <netinet/in.h>

#include <optional>

#include "drill/emulator/plan.h"
#include "io/udp.h"

namespace framelock {

/// The emulator keeps the time in which the kernel stamps packets: the machine's own clock, as the judge
/// does.
MonoTime emulator_time();

/// An IPv4 address and port as one number.
std::uint64_t key_of(const sockaddr_in& address);

/// What the node is sent arrives here, and what it sent leaves from here, so that replies come back here.
class Front {
 public:
  /// Room for the largest batch that GRO makes.
  static constexpr std::size_t kReceiveBytes = 1 << 16;

  struct Arrival {
    MonoTime at;  ///< When it was sent, however long it has waited to be read.
    std::uint64_t source = 0;
    MutableBytes bytes;
    std::size_t packet_bytes = 0;
  };

  Front(const EmulatedNode& node, Path path, int lane);

  /// Takes one batch, if one is waiting, straight into the memory where it will be held.
  std::optional<Arrival> receive(MutableBytes room) const;

  const EmulatedNode& node() const { return node_; }
  Path path() const { return path_; }
  int lane() const { return lane_; }
  const UdpSocket& socket() const { return socket_; }
  const sockaddr_in& real() const { return real_; }

 private:
  const EmulatedNode& node_;
  Path path_;
  int lane_;
  sockaddr_in real_;
  UdpSocket socket_;
};

}  // namespace framelock
