#pragma once

#include <pthread.h>
#include <sched.h>

#include <cstdint>

namespace framelock {

/// Real-time priorities. They are few, since a frame needs every thread on its way, and threads that push
/// each other from core to core cost more than the waits that they save (journal/ten-times.md).
enum class Urgency : std::uint8_t {
  kOrdinary,
  kRouting,  ///< All that a frame or an answer passes through, and the media on a drill's links.
  kControl,  ///< A take has five short turns in 30 ms, and workers fill every core as each period begins.
  kPlayout,  ///< Handing frames on, and RTP, with half a period in hand.
  kDrill,    ///< A drill's presses, faults and control packets, which keep their times on a swamped machine.
  kStallWatch,
};

/// False if the process has no right to real-time priority. The thread's children do not inherit it.
inline bool set_urgency(Urgency urgency, pthread_t thread = pthread_self()) {
  const auto set = [&](Urgency level) {
    const sched_param priority{static_cast<int>(level)};
    const int policy = level == Urgency::kOrdinary ? SCHED_OTHER : SCHED_FIFO;
    return pthread_setschedparam(thread, policy | SCHED_RESET_ON_FORK, &priority) == 0;
  };
  // With the right to only two levels, playout keeps the upper to itself.
  if ((urgency == Urgency::kControl || urgency == Urgency::kPlayout) && !set(Urgency::kPlayout))
    return set(urgency == Urgency::kPlayout ? Urgency::kControl : Urgency::kRouting);
  return set(urgency);
}

}  // namespace framelock
