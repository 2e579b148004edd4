// Where protocol logic meets the network, whether real or simulated.
#pragma once

#include <algorithm>

#include "time/time.h"
#include "wire/address.h"
#include "wire/bytes.h"

namespace framelock {

/// The first byte of every packet.
inline constexpr std::uint8_t kWireVersion = 1;

/// Paths between sites count from 1. Path 0 is the network inside a site.
using Path = std::uint8_t;
inline constexpr Path kLan = 0;
inline constexpr Path kMaxPaths = 8;

/// What the kernel takes in one segmented send.
inline constexpr std::size_t kMaxBatchBytes = 65'500;
inline constexpr std::size_t kMaxBatchPackets = 64;

/// A control packet that has 1 in this byte is patient: it wakes nobody, and is read before the next poll.
inline constexpr std::size_t kPatienceAt = 21;
inline bool is_patient(Bytes packet) { return packet.size() > kPatienceAt && packet[kPatienceAt] == 1; }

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
class Actor {
 public:
  virtual ~Actor() = default;
  /// `now` is when the batch arrived. A poll follows soon, unless it is dozing.
  virtual void receive(MonoTime now, const Batch& batch) = 0;
  /// Does a short piece of what is due, and returns when to be polled again: `now` if more is waiting.
  virtual MonoTime poll(MonoTime now) = 0;
  /// While it dozes, packets from other sites bring no poll. They are handed over before the next one.
  virtual bool is_dozing() const { return false; }
};

}  // namespace framelock
