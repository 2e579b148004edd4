#pragma once

#include <algorithm>
#include <ctime>

#include "time/time.h"

namespace framelock {

/// The machine's oscillator as it runs. A time daemon changes the rate of every other clock, `steady_clock`
/// included, by up to a tenth (journal/slewed-clocks.md).
struct CrystalClock {
  // NOLINTBEGIN(readability-identifier-naming): the standard's names.
  using duration = Duration;
  using time_point = std::chrono::time_point<CrystalClock>;
  // NOLINTEND(readability-identifier-naming)

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC_RAW, &time);
    return time_point(time.tv_sec * 1s + time.tv_nsec * 1ns);
  }
};

/// The kernel has no timer on the crystal, so sleeps run long while a time daemon slows `steady_clock`.
class SleepScale {
 public:
  /// The two clocks, at about one moment.
  void note(Duration crystal, Duration steady) {
    if (crystal - crystal_ < kSpan) return;
    rate_ = std::clamp(to_seconds(steady - steady_) / to_seconds(crystal - crystal_), kSlowest, 1.0);
    crystal_ = crystal;
    steady_ = steady;
  }

  /// What to ask of the kernel, to wake no later than after `span`. To wake early costs a turn, so a rate
  /// that only corrects a crystal is left alone.
  Duration timeout(Duration span) const { return rate_ < kLeastUsual ? scaled(span, rate_) : span; }

 private:
  static constexpr Duration kSpan = 50ms;
  static constexpr double kSlowest = 0.9;
  static constexpr double kLeastUsual = 0.999;

  Duration crystal_{};
  Duration steady_{};
  double rate_ = 1;
};

}  // namespace framelock
