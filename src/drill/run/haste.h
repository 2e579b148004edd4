#pragma once

#include <sched.h>

namespace framelock::drill {

/// Puts the calling thread, but not its children, ahead of the nodes' real-time threads, if the process has
/// the right. Presses and faults then keep their times, and a drill that swamps its machine can still end.
inline void make_haste(bool haste = true) {
  const sched_param priority{haste ? 3 : 0};
  sched_setscheduler(0, (haste ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK, &priority);
}

}  // namespace framelock::drill
