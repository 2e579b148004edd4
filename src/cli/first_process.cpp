#include "cli/first_process.h"

#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include "cli/signals.h"
#include "io/descriptor.h"
#include "time/time.h"

namespace framelock {
namespace {

[[noreturn]] void pass_signals_on(sigset_t signals, pid_t child) {
  for (;;) {
    siginfo_t sent{};
    const int signal = sigwaitinfo(&signals, &sent);
    if (signal < 0) continue;
    // A queued one keeps its sender, since `reload` waits for the answer.
    sent.si_code == SI_QUEUE ? syscall(SYS_rt_sigqueueinfo, child, signal, &sent) : kill(child, signal);
  }
}

/// Returns its status, as a shell would. Orphans are reaped meanwhile.
int wait_for(pid_t child) {
  int result = 0;
  while (checked(TEMP_FAILURE_RETRY(wait(&result)), "waiting for the gateway") != child) {
  }
  return WIFEXITED(result) ? WEXITSTATUS(result) : 128 + WTERMSIG(result);
}

void wait_for_orphans() {
  constexpr Duration kPatience = 1s;
  constexpr Duration kBetweenLooks = 2ms;
  for (Duration left = kPatience; left > 0s && waitpid(-1, nullptr, WNOHANG) >= 0; left -= kBetweenLooks)
    std::this_thread::sleep_for(kBetweenLooks);
}

}  // namespace

void leave_first_process() {
  if (getpid() != 1) return;
  const sigset_t signals = hold_signals();
  static_cast<void>(std::signal(SIGCHLD, SIG_DFL));  // If it were ignored, no status would be kept.
  const pid_t child = checked(fork(), "starting the gateway");
  if (child == 0) return;
  // `reload` takes a process with one thread to be still loading.
  std::thread(pass_signals_on, signals, child).detach();
  const int status = wait_for(child);
  wait_for_orphans();
  std::_Exit(status);
}

}  // namespace framelock
