#pragma once

#include <pthread.h>

#include <atomic>
#include <ctime>
#include <thread>
#include <vector>

#include "io/descriptor.h"
#include "time/time.h"

namespace framelock {

/// A thread that keeps to one core cannot leave it while another real-time thread holds it. So a second one,
/// which sleeps unless a turn is overdue, moves it off. It guards the thread that made it, for that one's
/// use.
class HomeGuard {
 public:
  /// Once a turn is overdue, it looks this often.
  static constexpr Duration kRound = 8ms;

  HomeGuard();
  ~HomeGuard();

  /// If the thread is waiting for `home` after this long, it is given the guard's other cores.
  void expect_turn(int home, Duration within);
  void stand_down();
  /// Whether that has happened since the last call.
  bool take_eviction() { return has_evicted_ && has_evicted_.exchange(false); }
  std::vector<int> cores();

 private:
  void set_timer(Duration first);
  void guard(const std::stop_token& stop);
  bool is_waiting() const;

  const pthread_t guarded_;
  clockid_t cpu_clock_{};
  Descriptor status_;
  Descriptor timer_;
  std::atomic<int> home_ = -1;
  std::atomic<bool> has_evicted_ = false;
  std::jthread thread_;
};

}  // namespace framelock
