#pragma once

#include <csignal>

namespace framelock {

/// Holds back the signals to stop and to reload, until they are waited for. Later threads inherit this.
inline sigset_t hold_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace framelock
