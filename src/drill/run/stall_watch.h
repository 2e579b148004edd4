#pragma once

#include <mutex>
#include <thread>

#include "drill/judge/record.h"

namespace framelock::drill {

/// A real-time thread on each core. When one is woken late, the machine itself has stopped that core. A wait
/// for the core after the waking is load, as when the kernel throttles real-time work, and is no stall.
class StallWatch {
 public:
  StallWatch();

  /// Without the right to real-time priority, it finds no stalls.
  bool real_time() const { return real_time_; }
  /// Those since the last call, merged over the cores.
  std::vector<Span> take_stalls();
  /// What one of a thread's short sleeps shows.
  static std::optional<Span> stall_in(Span sleep);

 private:
  void watch_core(const std::stop_token& stop);

  bool real_time_ = true;
  std::mutex mutex_;
  std::vector<Span> stalls_;
  std::vector<std::jthread> threads_;
};

}  // namespace framelock::drill
