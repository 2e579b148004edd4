// Assertions that stay on in production. A node whose own state is impossible must stop rather than air from
// it: its peers carry on, and it restarts clean. Never assert on what a packet, a file or a user says.
#pragma once

namespace framelock {

[[noreturn]] void abort_for_invariant(const char* statement, const char* file, int line);

/// Logs `statement` and aborts, unless it holds.
inline void invariant(bool holds, const char* statement, const char* file = __builtin_FILE(),
                      int line = __builtin_LINE()) {
  if (!holds) [[unlikely]]
    abort_for_invariant(statement, file, line);
}

}  // namespace framelock
