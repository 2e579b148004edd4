#pragma once

#include <csignal>
#include <initializer_list>

namespace framelock {

/// From one of a node's threads to its main one, which waits for signals.
inline constexpr int kWakeSignal = SIGUSR2;
/// From a node to `up`: it has started, or has a new version. Such signals are queued, and never merged.
inline int started_signal() { return SIGRTMIN; }
/// Likewise: its answer to a reload.
inline int reloaded_signal() { return SIGRTMIN + 1; }

/// Holds back those, and the signals to stop and to reload, until they are waited for. Later threads inherit
/// this. A log that has lost its reader must not end the process either.
inline sigset_t hold_signals() {
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, kWakeSignal, started_signal(), reloaded_signal()})
    sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

/// Waits that long for a signal to stop, and leaves any other waiting.
inline bool is_told_to_stop(const timespec& patience) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM}) sigaddset(&signals, signal);
  return sigtimedwait(&signals, nullptr, &patience) > 0;
}

}  // namespace framelock
