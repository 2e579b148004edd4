// `framelock reload` is a SIGHUP that is answered. The answer is a signal too, so it needs no file or port.
#pragma once

#include <csignal>
#include <optional>

namespace framelock {

/// A node takes or refuses each of the two by itself.
struct ReloadOutcome {
  bool refuses_file = false;
  bool refuses_bundle = false;
};

/// For a main thread. The sender is remembered through a restart within the process.
void note_reload_request(const siginfo_t& request);
void answer_reload_requests(ReloadOutcome outcome);

/// For `up`, which numbers its reloads from 1. The node answers with `reloaded_signal`.
void pass_reload_on(pid_t node, int number);
/// Empty if it answers another reload.
std::optional<ReloadOutcome> read_reload_answer(const siginfo_t& answer, int number);

}  // namespace framelock
