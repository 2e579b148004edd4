#pragma once

#include "time/time.h"

namespace framelock {

/// Show time as a straight line over a node's monotonic clock. The clock bends the line as it steers, and
/// hands copies to the node's other threads.
struct Timebase {
  bool locked = false;     ///< Until then the node neither stamps nor sends frames.
  std::uint32_t lock = 0;  ///< Counts locks. Show time steps only when this changes.
  MonoTime mono_origin;
  ShowTime show_origin;
  double skew = 0;   ///< Show time runs at 1 + skew times the monotonic clock.
  Duration error{};  ///< Estimated, on the assumption that paths are symmetric.

  ShowTime show(MonoTime time) const {
    const Duration since = time - mono_origin;
    return show_origin + since + scaled(since, skew);
  }

  /// The inverse of `show`, rounded up so that a wake-up at this time is never early.
  MonoTime mono(ShowTime time) const {
    const Duration since = time - show_origin;
    return mono_origin + since - scaled(since, skew / (1 + skew)) + 2ns;
  }
};

}  // namespace framelock
