#pragma once

#include <csignal>

namespace framelock {

/// From `up` to its nodes: it has refused the new show file, and noted why.
inline constexpr int kRefusalSignal = SIGUSR1;
/// The same, when the disk has not taken the note. The node must then keep off that disk too.
inline constexpr int kUnnotedRefusalSignal = SIGURG;
/// From a node to itself: the routers now run the show file that it has put off.
inline constexpr int kFollowSignal = SIGUSR2;

/// Holds back those, and the signals to stop and to reload, until they are waited for. Later threads inherit
/// this. A log that has lost its reader must not end the process either.
inline sigset_t hold_signals() {
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, kRefusalSignal, kUnnotedRefusalSignal, kFollowSignal})
    sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace framelock
