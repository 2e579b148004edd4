#pragma once

#include <atomic>
#include <ctime>
#include <deque>
#include <functional>
#include <thread>

#include "io/crystal_clock.h"
#include "io/descriptor.h"
#include "io/platform.h"
#include "io/priority.h"

namespace framelock {

/// One thread that sleeps until a descriptor is readable, a time comes or another thread wakes it.
class Loop {
 public:
  /// Throws if the kernel is too old.
  explicit Loop(const Platform& clock = real_platform());
  ~Loop() { stop(); }

  /// Call before `start`, or from the loop's own thread. Closing the descriptor ends the watch.
  void watch(int fd, std::function<void()> on_readable);
  /// Calls `poll` after descriptors have been read or `wake` was called, and by the time that it last
  /// returned.
  void start(std::string name, std::function<MonoTime(MonoTime now)> poll);
  /// Until then, only the time that `poll` returned ends a sleep. For the loop's own thread.
  void hold_until(MonoTime time) { held_until_ = time; }
  /// For the loop's own thread. A control thread that finds no rest gives way to workers too.
  void set_urgency(Urgency urgency);
  /// Waits for the thread to end.
  void stop();
  /// Any thread may call this.
  void wake();
  /// The processor time that its thread has used. Any thread may call this.
  Duration cpu_time() const;
  /// Likewise, the time for which it has not been asleep.
  Duration busy_time() const { return busy_time_; }

 private:
  void wait(MonoTime now, MonoTime due);
  void give_way();

  const Platform& clock_;
  SleepScale sleep_scale_;
  MonoTime held_until_;
  MonoTime running_since_;
  MonoTime woke_;
  std::atomic<Duration> busy_time_{};
  bool is_drained_ = true;
  bool is_above_workers_ = false;
  Descriptor epoll_;
  Descriptor bell_;
  std::deque<std::function<void()>> handlers_;
  std::atomic<bool> rung_ = false;
  std::atomic<clockid_t> cpu_clock_ = 0;  ///< Zero until the thread runs.
  std::jthread thread_;
};

}  // namespace framelock
