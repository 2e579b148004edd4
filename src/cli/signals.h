#pragma once

#include <csignal>
#include <initializer_list>

namespace framelock {

/// From one of a node's threads to its main one, which waits for signals.
inline constexpr int kWakeSignal = SIGUSR2;
/// From a node to `up`: it has started, or has a new version. Such signals are queued, and never merged.
inline int started_signal() { return SIGRTMIN; }

/// Holds back those, and the signals to stop and to reload, until they are waited for. Later threads inherit
/// this. A log that has lost its reader must not end the process either.
inline sigset_t hold_signals() {
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, kWakeSignal, started_signal()})
    sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace framelock
