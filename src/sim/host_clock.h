#pragma once

#include "time/time.h"

namespace framelock::sim {

/// A simulated machine's two clocks, as functions of the true time. Drift moves both, and a step only the
/// wall.
class HostClock {
 public:
  HostClock(ShowTime now, MonoTime mono)
      : since_(now), mono_(mono), wall_ahead_(now.time_since_epoch() - mono.time_since_epoch()) {}

  MonoTime mono(ShowTime now) const { return mono_ + (now - since_) + scaled(now - since_, drift_); }
  ShowTime wall(MonoTime mono) const { return ShowTime(mono.time_since_epoch() + wall_ahead_); }
  /// A true time at which the monotonic clock has just reached `mono`.
  ShowTime when(MonoTime mono) const {
    return since_ + (mono - mono_) - scaled(mono - mono_, drift_ / (1 + drift_)) + 2ns;
  }

  void step(Duration by) { wall_ahead_ += by; }
  void set_drift(ShowTime now, double ppm) {
    mono_ = mono(now);
    since_ = now;
    drift_ = ppm * 1e-6;
  }

 private:
  ShowTime since_;
  MonoTime mono_;
  Duration wall_ahead_;
  double drift_ = 0;
};

}  // namespace framelock::sim
