#include "clock/drift_filter.h"

#include <algorithm>
#include <cmath>

namespace framelock {
namespace {

/// The variance that the drift gains in a second. Far more than a crystal's, since a virtual machine's
/// may be steered by its host, or move to another.
constexpr double kWander = squared(0.5e-6);
constexpr double kSurprisingDeviations = 4;
constexpr double kSteeredDrift = 10e-6;

/// Of a normal distribution about zero, less its constant factor.
double density(double value, double variance) {
  return std::exp(-squared(value) / variance / 2) / std::sqrt(variance);
}

}  // namespace

double DriftFilter::variance_at(double time) const {
  const double span = time - time_;
  return offset_variance_ + 2 * span * covariance_ + squared(span) * drift_variance_ +
         kWander * squared(span) * std::abs(span) / 3;
}

bool DriftFilter::measure(double time, double offset, double variance, double worst_variance) {
  const double span = std::max(time - time_, 1e-6);
  offset_ += drift_ * span;
  offset_variance_ = variance_at(time_ + span);
  covariance_ += span * drift_variance_ + kWander * squared(span) / 2;
  drift_variance_ += kWander * span;
  time_ += span;

  // Either the offset has stepped or the drift has changed, and the next measurements will show which.
  const double miss = offset - offset_;
  const bool surprised = squared(miss) > squared(kSurprisingDeviations) *
                                             (offset_variance_ + std::max(variance, worst_variance));
  if (surprised) {
    offset_variance_ += squared(miss);
    drift_variance_ += std::min(squared(miss / span), squared(kUnknownDrift));
  }

  const double total = offset_variance_ + variance;
  offset_ += miss * offset_variance_ / total;
  drift_ += miss * covariance_ / total;
  drift_variance_ -= squared(covariance_) / total;
  covariance_ *= variance / total;
  offset_variance_ *= variance / total;

  // Two crystals of one make often hardly drift. Until the measurements can tell whether these two do,
  // the estimate is weighed by the odds, from an even start.
  const double if_free = density(drift_, drift_variance_ + squared(kUnknownDrift));
  const double if_steered = density(drift_, drift_variance_ + squared(kSteeredDrift));
  const double steered_share = squared(kSteeredDrift) / (drift_variance_ + squared(kSteeredDrift));
  likely_drift_ =
      drift_ * std::lerp(1, steered_share, if_steered > 0 ? if_steered / (if_steered + if_free) : 0);
  return surprised;
}

}  // namespace framelock
