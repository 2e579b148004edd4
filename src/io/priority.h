#pragma once

#include <pthread.h>
#include <sched.h>

#include <cstdint>

namespace framelock {

/// Real-time priorities. The less slack a thread has, the higher it stands. Where roles share a machine, that
/// order decides who waits. A router's control thread is level with its workers, since a frame needs both
/// (journal/slow-wake-ups.md).
enum class Urgency : std::uint8_t {
  kOrdinary,
  kCapture,    ///< A venue, with most of the delay still in hand, and a receiver's control.
  kSwitching,  ///< A take's way in, and its answer's way out.
  kRouting,    ///< A router, with a period in hand, and the media on a drill's links.
  kPlayout,    ///< Handing frames on, and RTP, with half a period in hand.
  kDrill,  ///< A drill's presses, faults and control packets, which keep their times on a swamped machine.
  kStallWatch,
};

/// False if the process has no right to real-time priority. The thread's children do not inherit it.
inline bool set_urgency(Urgency urgency, pthread_t thread = pthread_self()) {
  const sched_param priority{static_cast<int>(urgency)};
  const int policy = urgency == Urgency::kOrdinary ? SCHED_OTHER : SCHED_FIFO;
  return pthread_setschedparam(thread, policy | SCHED_RESET_ON_FORK, &priority) == 0;
}

}  // namespace framelock
