#pragma once

#include <pthread.h>
#include <sched.h>

#include <cstdint>

namespace framelock {

/// Real-time priorities. The less slack a thread has, the higher it stands. Where roles share a machine, that
/// order decides who waits.
enum class Urgency : std::uint8_t {
  kOrdinary,
  kCapture,    ///< A venue's media, with most of the delay still in hand.
  kTransit,    ///< A router's media, and the media on a drill's links.
  kPlayout,    ///< Handing frames on, and RTP.
  kSwitching,  ///< Control, and all that a take passes through.
  kDrill,      ///< A drill's presses, faults and control packets, which must keep their times on a swamped
               ///< machine.
  kStallWatch,
};

/// False if the process has no right to real-time priority. The thread's children do not inherit it.
inline bool set_urgency(Urgency urgency, pthread_t thread = pthread_self()) {
  const sched_param priority{static_cast<int>(urgency)};
  const int policy = urgency == Urgency::kOrdinary ? SCHED_OTHER : SCHED_FIFO;
  return pthread_setschedparam(thread, policy | SCHED_RESET_ON_FORK, &priority) == 0;
}

}  // namespace framelock
