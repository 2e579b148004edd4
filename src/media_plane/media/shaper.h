// Holds a worker's packets to what each path will take. A line with a policer has no queue, and drops what
// comes too fast. This is that queue, so the rest of the system sees an ordinary bottleneck.
#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "wire/port.h"

namespace framelock {

/// Of IP and UDP, which a line counts with each packet.
inline std::size_t header_bytes(const Address& to) { return to.v6 ? 48 : 28; }

/// How a node sends on one path. The control thread sets it, and all workers share it.
struct PathLimit {
  std::atomic<double> bytes_per_second = 0;        ///< With IP and UDP headers. 0 is no limit.
  std::atomic<bool> sends_singly = false;          ///< Batches do not get through.
  std::atomic<MonoTime> free_at{MonoTime::min()};  ///< When what has left would have, at just that rate.
  std::atomic<std::size_t> held_bytes = 0;
};
using PathLimits = std::array<PathLimit, kMaxPaths + 1>;

class Shaper {
 public:
  /// A burst is this long at the limit's rate, or two packets if that is more. A bucket of 1 ms then has room
  /// for probes, and for a first hop that bunches packets a little.
  static constexpr Duration kBurst = 600us;
  /// What would wait for longer is dropped.
  static constexpr Duration kLongestQueue = 100ms;

  Shaper(Port& port, PathLimits& limits) : port_(port), limits_(limits) {}

  /// Call it at the start of each turn.
  void set_time(MonoTime now) { now_ = now; }
  /// A batch that is within its path's limit leaves at once, uncopied. Returns how many packets it has
  /// dropped.
  std::size_t send(const Batch& batch);
  /// Sends what has had its wait, and returns when to be called next.
  MonoTime flush();

 private:
  struct Held {
    Address peer;
    Buffer bytes;
    std::size_t packet_bytes = 0;
    std::size_t sent_bytes = 0;
  };

  /// Sends as many of the first packets as the limit allows now, and returns their bytes.
  std::size_t send_some(const Batch& batch);

  Port& port_;
  PathLimits& limits_;
  MonoTime now_;
  std::array<std::deque<Held>, kMaxPaths + 1> queues_;
  std::size_t held_ = 0;  ///< In all of them.
};

}  // namespace framelock
