#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "time/time.h"

namespace framelock {

/// How much faster a host clock runs than its machine's crystal, whose error a time daemon corrects. Steps
/// and quick slews are left out.
class HostRate {
 public:
  void note(MonoTime now, ShowTime host) {
    if (now < last_ + kSpan) return;
    const double skew = to_seconds((host - last_host_) - (now - last_)) / to_seconds(now - last_);
    if (std::abs(skew) <= kWorstCrystal) skews_.at(count_++ % skews_.size()) = skew;
    last_ = now;
    last_host_ = host;
  }

  double skew() const {
    auto sorted = skews_;
    std::ranges::sort(sorted);
    return sorted[sorted.size() / 2];
  }

 private:
  static constexpr Duration kSpan = 1s;
  /// The most that NTP corrects (RFC 5905, MAXFREQ).
  static constexpr double kWorstCrystal = 500e-6;

  MonoTime last_;
  ShowTime last_host_;
  std::array<double, 5> skews_{};
  std::size_t count_ = 0;
};

}  // namespace framelock
