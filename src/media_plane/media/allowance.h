#pragma once

#include <vector>

#include "time/time.h"
#include "wire/id.h"

namespace framelock {

/// A replica's part of a receiver's budget, for one output's pictures. It covers all that is sent: first
/// copies, second copies, resends and catching up.
struct Allowance {
  /// One that is not renewed lapses after this. It outlasts any stop that slack can hide.
  static constexpr Duration kLife = 500ms;
  /// A replica never sends this fast, so it means no limit.
  static constexpr double kOpen = 2.5;
  /// The first replica gets this much before the standby gets any. At this pace or more nothing is shed: a
  /// frame that cannot wait for its turn goes ahead of it.
  static constexpr double kCatchingUp = 1.2;
  /// A frame may still be crossing the port for this long after it is due, which any receiver's window
  /// covers.
  static constexpr Duration kInWindow = 8ms;

  Id flow{};
  ShowTime given;
  /// Frames in each period. At 0 the other replica is sending the same frames, and this one keeps none.
  double pace = kOpen;
  Duration queue{};  ///< How long a packet may wait at the receiver.
  /// Goes up when it is this output's turn to shed a frame that cannot wait for the pace. Outputs that all
  /// shed at once would leave the port idle.
  std::uint32_t shed_turns = 0;
  /// Bursts have overflowed the receiver's queue, or may, so every frame is spread out at the pace.
  bool is_smooth = false;
};

/// Topic::kAllowances.
using Allowances = std::vector<Allowance>;

}  // namespace framelock
