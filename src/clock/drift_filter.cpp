#include "clock/drift_filter.h"

#include <cmath>

namespace framelock {
namespace {

/// The variance that the drift gains in a second. Far more than a crystal's, since a host's time daemon
/// steers the monotonic clock too.
constexpr double kWander = squared(0.5e-6);
constexpr double kSurprisingDeviations = 4;

}  // namespace

double DriftFilter::variance_at(double time) const {
  const double span = time - time_;
  return offset_variance_ + 2 * span * covariance_ + squared(span) * drift_variance_ +
         kWander * squared(span) * std::abs(span) / 3;
}

void DriftFilter::measure(double time, double offset, double variance) {
  const double span = std::max(time - time_, 0.0);
  offset_ = offset_at(time_ + span);
  offset_variance_ = variance_at(time_ + span);
  covariance_ += span * drift_variance_ + kWander * squared(span) / 2;
  drift_variance_ += kWander * span;
  time_ += span;

  // One surprise is an outlier, and two are a step. If they go on after that, the drift has changed.
  const double miss = offset - offset_;
  const bool surprising = squared(miss) > squared(kSurprisingDeviations) * (offset_variance_ + variance);
  surprises_ = surprising ? surprises_ + 1 : 0;
  if (surprises_ == 1) return;
  if (surprises_ >= 2) offset_variance_ += squared(miss);
  if (surprises_ >= 3) drift_variance_ += squared(kUnknownDrift);

  const double total = offset_variance_ + variance;
  offset_ += miss * offset_variance_ / total;
  drift_ += miss * covariance_ / total;
  drift_variance_ -= squared(covariance_) / total;
  covariance_ *= variance / total;
  offset_variance_ *= variance / total;
}

}  // namespace framelock
