// Waking a thread costs more than most of what it wakes for, so timers that can wait fall due together.
#pragma once

#include "time/time.h"

namespace framelock {

/// Neither divides a frame period, so what is done on them does not keep meeting the same part of a frame.
inline constexpr Duration kQuickBeat = 7ms;
inline constexpr Duration kBeat = 3 * kQuickBeat;

/// The first beat after `time`.
inline MonoTime beat_after(MonoTime time, Duration beat = kBeat) {
  return time == kNever ? kNever : time + beat - std::chrono::abs(time.time_since_epoch() % beat);
}

/// For what is done about once an `interval`, which is a beat or more.
inline MonoTime beat_in(MonoTime now, Duration interval) { return beat_after(now + interval - kBeat); }

}  // namespace framelock
