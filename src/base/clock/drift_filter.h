#pragma once

#include "clock/statistics.h"

namespace framelock {

/// A Kalman filter for the offset between two free-running clocks, and its drift. Times are in seconds.
class DriftFilter {
 public:
  double offset_at(double time) const { return offset_ + likely_drift_ * (time - time_); }
  double variance_at(double time) const;
  double drift() const { return likely_drift_; }

  /// Returns whether the measurement was a surprise, even if its variance were `worst_variance`.
  bool measure(double time, double offset, double variance, double worst_variance = 0);
  /// The offset may have jumped by about this much, which says nothing of the drift.
  void expect_jump(double size) { offset_variance_ += squared(4 * size); }

 private:
  /// Two crystals that are each 200 ppm out are within one and a half of this.
  static constexpr double kUnknownDrift = 300e-6;

  double time_ = 0;
  double offset_ = 0;
  double drift_ = 0;
  double likely_drift_ = 0;
  double offset_variance_ = 1;
  double covariance_ = 0;
  double drift_variance_ = squared(kUnknownDrift);
};

}  // namespace framelock
