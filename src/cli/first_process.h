// The kernel ends all of a container's processes with its first. So a gateway must not be that one, or its
// crash would take the guard of its lamps with it.
#pragma once

namespace framelock {

/// Does nothing except in a container's first process, where it returns in a child. The first stays behind
/// to pass signals on, and ends with the child's status once the child's own children have ended too. Call
/// it while the process has one thread.
void leave_first_process();

}  // namespace framelock
