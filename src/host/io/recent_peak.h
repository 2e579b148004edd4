#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "time/time.h"

namespace framelock {

/// The longest of the spans that one thread has noted in the last one to two minutes. Any thread may read it.
/// Reading changes nothing, so everyone who looks once a minute, as Prometheus does by default, sees every
/// peak.
class RecentPeak {
 public:
  void note(MonoTime now, Duration span) {
    const std::int64_t number = now.time_since_epoch() / 1min;
    Minute& minute = minutes_.at(number % minutes_.size());
    if (minute.number == number && span <= minute.peak.load()) return;
    minute.peak = span;
    minute.number = number;
  }

  Duration peak(MonoTime now) const {
    Duration peak{};
    for (const Minute& minute : minutes_) {
      if (minute.number + 1 >= now.time_since_epoch() / 1min) peak = std::max(peak, minute.peak.load());
    }
    return peak;
  }

 private:
  struct Minute {
    std::atomic<std::int64_t> number = 0;
    std::atomic<Duration> peak{};
  };
  std::array<Minute, 2> minutes_;
};

}  // namespace framelock
