#pragma once

#include <mutex>
#include <thread>

#include "drill/judge/record.h"

namespace framelock::drill {

/// A real-time thread on each core, which the product's own load cannot delay. When one wakes late, the
/// machine itself has stopped that core.
class StallWatch {
 public:
  StallWatch();

  /// Without the right to real-time priority, load can pass for a stall.
  bool real_time() const { return real_time_; }
  /// Those since the last call, merged over the cores.
  std::vector<Span> take_stalls();

 private:
  void watch(const std::stop_token& stop);

  bool real_time_ = true;
  std::mutex mutex_;
  std::vector<Span> stalls_;
  std::vector<std::jthread> threads_;
};

/// In order, with those that overlap made one.
std::vector<Span> merged(std::vector<Span> spans);

}  // namespace framelock::drill
