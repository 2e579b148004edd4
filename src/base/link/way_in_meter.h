// Tells how long a probe took on its way in, apart from the way back. The two ends' clocks are compared by a
// quick round trip, which is good for as long as their drift is less than the error of a slower one.
#pragma once

#include <algorithm>

#include "clock/exchange.h"

namespace framelock {

class WayInMeter {
 public:
  void add(const Exchange& exchange) {
    constexpr double kMostDrift = 500e-6;
    const Duration round_trip = std::max(exchange.round_trip(), 0ns);
    const Duration transit = exchange.received - exchange.peer_sent;
    if (round_trip / 2 - scaled(exchange.received - compared_at_, kMostDrift) <= error_) {
      offset_ = transit - round_trip / 2;
      error_ = round_trip / 2;
      compared_at_ = exchange.received;
    }
    way_in_ = std::clamp(transit - offset_, 0ns, round_trip);
  }

  /// Of the latest probe.
  Duration way_in() const { return way_in_; }

 private:
  Duration offset_{};
  Duration error_ = Duration::max();  ///< When the clocks were compared.
  MonoTime compared_at_;
  Duration way_in_{};
};

}  // namespace framelock
