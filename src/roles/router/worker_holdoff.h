// How long a packet may wait for a router's worker (wire/moderation.h).
#pragma once

#include "router/router_plan.h"

namespace framelock {

/// It follows the least slack of the needed frames. If some have hardly any, it follows the time that is left
/// until the next of those is due, since only the end of such a frame is in a hurry.
class WorkerHoldoff {
 public:
  explicit WorkerHoldoff(Rate rate) : rate_(rate) {}

  void follow(const std::vector<Need>& needs);
  void set_time(ShowTime now);
  Duration longest() const { return longest_; }
  /// How far the worker may fall behind, and still make every needed frame in time.
  Duration spare_lag() const { return spare_lag_; }

 private:
  Rate rate_;
  Duration longest_ = InterruptModerator::kUsualHoldoff;
  Duration spare_lag_{};
  std::vector<Duration> tight_delays_;
  ShowTime next_due_;  ///< Of any frame at one of those.
};

}  // namespace framelock
