// Tells a worker that has too much to do from one that is only catching up after a stop.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "time/time.h"

namespace framelock {

/// The longest wait of about the last period, or the last two turns if those are further apart.
class LongestWait {
 public:
  Duration after(MonoTime now, Duration wait) {
    if (now >= turns_over_) {
      turns_over_ = now + kSpan;
      before_ = std::exchange(current_, {});
    }
    current_ = std::max(current_, wait);
    return std::max(current_, before_);
  }

 private:
  static constexpr Duration kSpan = 20ms;

  Duration current_{};
  Duration before_{};
  MonoTime turns_over_;
};

/// Whether a count of overflows keeps rising. Reading it takes system calls, so that is done seldom.
class OverflowWatch {
 public:
  template <class Count>
  bool is_overflowing(MonoTime now, const Count& count) {
    if (now - read_ >= kBetweenReadings) {
      const bool is_fresh = now - std::exchange(read_, now) < kLasts;
      const std::uint64_t before = std::exchange(count_, count());
      if (is_fresh && count_ > before) rises_until_ = now + kLasts;
    }
    return now < rises_until_;
  }

 private:
  static constexpr Duration kBetweenReadings = 10ms;
  /// A socket may be full only at the peak of each period, at the lowest rate.
  static constexpr Duration kLasts = 60ms;

  std::uint64_t count_ = 0;
  MonoTime read_;
  MonoTime rises_until_;
};

class LagWatch {
 public:
  /// `lag` is how long the work that it is doing has waited.
  void update(MonoTime now, Duration lag) {
    const Duration last = std::exchange(last_, lag);
    const Duration since_last = now - std::exchange(updated_, now);
    if (std::min(last, lag) > kShortLag) time_behind_ += since_last;
    // Stops that follow each other closely are waits for a core.
    const bool has_stopped = lag > last + kStop && now - std::exchange(last_stop_, now) > kLasting;
    if (lag > kShortLag && lag >= least_ && !has_stopped) return;
    least_ = lag;
    last_gain_ = std::max(last_gain_, now);
    if (lag <= kShortLag) last_stop_ = {};
  }
  /// Some of the work that a stop has put off comes only after it, so the lag may grow at first.
  void expect_catching_up(MonoTime now, Duration stop) {
    if (last_ <= kShortLag) last_gain_ = std::max(last_gain_, now + std::min<Duration>(3 * stop, 1s));
  }
  /// Work keeps waiting, and it gains nothing on it.
  bool is_overloaded(MonoTime now) const { return now - last_gain_ > kLasting; }
  Duration time_behind() const { return time_behind_; }

 private:
  /// A worker with time to spare gets under this in every period.
  static constexpr Duration kShortLag = 3ms;
  static constexpr Duration kLasting = 120ms;
  /// Too much work adds far less than this in one turn.
  static constexpr Duration kStop = 20ms;

  Duration last_{};
  Duration least_{};  ///< Since it last stopped or had caught up.
  Duration time_behind_{};
  MonoTime updated_;
  MonoTime last_stop_;
  MonoTime last_gain_;
};

}  // namespace framelock
