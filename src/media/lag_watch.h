// Tells a worker that has too much to do from one that is only catching up after a stop.
#pragma once

#include <algorithm>
#include <array>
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

/// A queue of work that does not go away.
struct StandingQueue {
  /// For how long it has stood without draining. Zero while it drains, and once it has gone.
  Duration age{};
  /// The share of the work that came which its worker has lately not got through.
  double shortfall = 0;
};

/// Judges a queue by its least wait in each period, as CoDel does. A burst or a stall raises only the others.
class LagWatch {
 public:
  /// A worker with time to spare gets under this in every period.
  static constexpr Duration kShortLag = 3ms;

  /// `lag` is how long the work that it is doing has waited.
  void update(MonoTime now, Duration lag) {
    const Duration since_last = now - std::exchange(updated_, now);
    const bool was_behind = std::exchange(is_behind_, lag > kShortLag);
    if (!is_behind_) {
      queue_ = {};
      age_ = {};
      return;
    }
    if (!was_behind) {
      leasts_.fill({lag, now});
      period_ends_ = now + kPeriod;
      return;
    }
    time_behind_ += since_last;
    if (now >= period_ends_) {
      end_period(now);
      leasts_ = {Wait{lag, now}, leasts_[0], leasts_[1]};
    }
    if (lag < leasts_[0].lag) leasts_[0] = {lag, now};
  }
  /// Some of the work that a stop has put off comes only after it, so the lag may grow at first.
  void expect_catching_up(MonoTime now, Duration stop) {
    if (!is_behind_) excused_until_ = std::max(excused_until_, now + std::min<Duration>(3 * stop, 1s));
  }

  StandingQueue queue() const { return queue_; }
  Duration time_behind() const { return time_behind_; }

 private:
  /// Of frames at the lowest rate. One with a stall in it counts for no more than any other.
  static constexpr Duration kPeriod = 40ms;
  /// A queue that falls by less in a period is not draining.
  static constexpr Duration kLeastGain = 2ms;

  struct Wait {
    Duration lag{};
    MonoTime at;
  };

  void end_period(MonoTime now) {
    period_ends_ = now + kPeriod;
    queue_ = {};
    if (now < excused_until_ || leasts_[0].lag < leasts_[1].lag - kLeastGain) return;
    age_ += kPeriod;
    const double growth = to_seconds(leasts_[0].lag - leasts_[2].lag) /
                          to_seconds(std::max(leasts_[0].at - leasts_[2].at, kPeriod));
    queue_ = {age_, std::clamp(growth, 0.0, 1.0)};
  }

  bool is_behind_ = false;
  std::array<Wait, 3> leasts_;  ///< Of this period and the two before.
  MonoTime period_ends_;
  Duration age_{};
  StandingQueue queue_;
  Duration time_behind_{};
  MonoTime updated_;
  MonoTime excused_until_;
};

}  // namespace framelock
