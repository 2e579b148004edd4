// `framelock reload` is a SIGHUP that is answered. The answer is a signal too, so it needs no file or port.
#pragma once

#include <csignal>

namespace framelock {

/// For a node's main thread. The sender is remembered through a restart within the process.
void note_reload_request(const siginfo_t& request);
void answer_reload_requests(bool is_refused);

}  // namespace framelock
