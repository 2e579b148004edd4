#pragma once

#include <sys/timerfd.h>

#include "drill/link_layer/board.h"

namespace framelock::drill {

/// A thread's timer, which its senders set for when their packets arrive. So the thread wakes when a real
/// network would wake it, and not when they are sent. Times are whole microseconds of `emulator_time`.
///
/// A number on the board has the time that it is set for, and a count of settings. Whoever finds that another
/// has set it meanwhile sets it again, so the two end up alike without a lock.
class Doorbell {
 public:
  Doorbell(const Board& board, std::size_t thread)
      : timer_(board.timer(thread)), state_(board.number(Board::Kind::kAlarm, thread)) {}

  /// Readable from `time()` until the next `reset`.
  int fd() const { return timer_; }
  MonoTime time() const { return time_in(state_); }

  void ring_by(MonoTime due) const {
    std::int64_t seen = state_;
    if (due >= time_in(seen)) return;
    while (!set(seen, std::min(due, time_in(seen)))) {
    }
  }
  /// For its own thread, which must then look for what was sent meanwhile.
  void reset(MonoTime due) const {
    for (std::int64_t seen = state_; !set(seen, std::min(due, kLatest));) {
    }
  }

 private:
  static constexpr std::int64_t kCounts = 1024;
  static constexpr MonoTime kLatest{std::chrono::microseconds(INT64_MAX / kCounts)};

  static MonoTime time_in(std::int64_t state) { return MonoTime(state / kCounts * 1us); }

  bool set(std::int64_t& seen, MonoTime time) const {
    const Duration since_epoch = time.time_since_epoch();
    const itimerspec setting{.it_value = {since_epoch / 1s, (since_epoch % 1s).count()}};
    timerfd_settime(timer_, TFD_TIMER_ABSTIME, &setting, nullptr);
    return state_.compare_exchange_strong(seen, since_epoch / 1us * kCounts + (seen % kCounts + 1) % kCounts);
  }

  int timer_;
  std::atomic<std::int64_t>& state_;
};

}  // namespace framelock::drill
