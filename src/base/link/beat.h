// Waking a thread costs more than most of what it wakes for, so timers that can wait fall due together.
#pragma once

#include "time/time.h"

namespace framelock {

/// None divides a frame period, so what is done on them does not keep meeting the same part of a frame.
inline constexpr Duration kQuickBeat = 7ms;
inline constexpr Duration kBeat = 3 * kQuickBeat;
inline constexpr Duration kSlowBeat = 5 * kBeat;

/// The first beat after `time`.
inline MonoTime beat_after(MonoTime time, Duration beat = kBeat) {
  return time == kNever ? kNever : time + beat - std::chrono::abs(time.time_since_epoch() % beat);
}

}  // namespace framelock
