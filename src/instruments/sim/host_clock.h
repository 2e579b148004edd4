#pragma once

#include <algorithm>

#include "time/time.h"

namespace framelock::sim {

/// A simulated machine's two clocks, as functions of the true time. Drift moves both, and a step or a
/// slew only the wall.
class HostClock {
 public:
  HostClock(ShowTime now, MonoTime mono)
      : since_(now), mono_(mono), wall_ahead_(now.time_since_epoch() - mono.time_since_epoch()) {}

  MonoTime mono(ShowTime now) const { return mono_ + (now - since_) + scaled(now - since_, drift_); }
  ShowTime wall(MonoTime mono) const {
    return ShowTime(mono.time_since_epoch() + wall_ahead_ + slewed(mono));
  }
  /// A true time at which the monotonic clock has just reached `mono`.
  ShowTime when(MonoTime mono) const {
    return since_ + (mono - mono_) - scaled(mono - mono_, drift_ / (1 + drift_)) + 2ns;
  }

  void step(Duration by) { wall_ahead_ += by; }
  /// As a time daemon corrects it: `ppm` fast or slow, until it has moved `by`.
  void slew(ShowTime now, Duration by, double ppm) {
    wall_ahead_ += slewed(mono(now));
    slew_since_ = mono(now);
    slew_by_ = by;
    slew_rate_ = ppm * 1e-6;
  }
  void set_drift(ShowTime now, double ppm) {
    mono_ = mono(now);
    since_ = now;
    drift_ = ppm * 1e-6;
  }

 private:
  Duration slewed(MonoTime mono) const {
    const Duration most = scaled(std::max(mono - slew_since_, 0ns), slew_rate_);
    return std::clamp(slew_by_, -most, most);
  }

  ShowTime since_;
  MonoTime mono_;
  Duration wall_ahead_;
  double drift_ = 0;
  MonoTime slew_since_;
  Duration slew_by_{};
  double slew_rate_ = 0;
};

}  // namespace framelock::sim
