// Where protocol logic meets the network, whether real or simulated.
#pragma once

#include <algorithm>

#include "time/time.h"
#include "wire/address.h"
#include "wire/bytes.h"
#include "wire/moderation.h"

namespace framelock {

/// The first byte of every packet. A node speaks one version, and so a show runs one.
inline constexpr std::uint8_t kWireVersion = 8;

/// Paths between sites count from 1. Path 0 is the network inside a site.
using Path = std::uint8_t;
inline constexpr Path kLan = 0;
inline constexpr Path kMaxPaths = 8;

/// What the kernel takes in one segmented send.
inline constexpr std::size_t kMaxBatchBytes = 65'500;
inline constexpr std::size_t kMaxBatchPackets = 64;

/// Packets laid end to end, as GSO takes them and GRO gives them. Only the last may be shorter.
struct Batch {
  Path path = kLan;
  Address peer;  ///< Where it came from, or goes to.
  Bytes bytes;
  std::size_t packet_bytes = 0;  ///< Never 0 unless `bytes` is empty.

  template <class Visit>
  void for_each_packet(Visit&& visit) const {
    for (std::size_t at = 0; at < bytes.size(); at += packet_bytes) {
      visit(bytes.subspan(at, std::min(packet_bytes, bytes.size() - at)));
    }
  }
};

/// One thread's sockets, one for each path.
class Port {
 public:
  virtual ~Port() = default;
  /// Never blocks. What cannot be sent is lost, and counted.
  virtual void send(const Batch& batch) = 0;
  /// Has the port's actor polled soon. Any thread may call this.
  virtual void wake() = 0;
};

/// Logic that one thread drives. It has no socket, thread or clock of its own.
///
/// The thread takes a turn when the actor's time comes, a packet arrives or its port is woken: it hands over
/// what has arrived, and then polls. While they come close together, packets and wakes wait a little for
/// their turn (wire/moderation.h). The actor's own time never waits.
class Actor {
 public:
  virtual ~Actor() = default;
  /// `now` is when the batch arrived. That may be before the last poll.
  virtual void receive(MonoTime now, const Batch& batch) = 0;
  /// Does a short piece of what is due, and returns when to be polled again: `now` if more is waiting.
  virtual MonoTime poll(MonoTime now) = 0;
  /// The longest that a packet or a wake may wait for its turn.
  virtual Duration longest_holdoff() const { return InterruptModerator::kUsualHoldoff; }
};

}  // namespace framelock
