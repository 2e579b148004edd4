#include "clock/path_reader.h"

#include <cmath>
#include <utility>

#include "clock/statistics.h"

namespace framelock {
namespace {

constexpr std::size_t kFewestProbes = 4;
/// No timestamp taken in software is better than this.
constexpr double kLeastNoise = 20e-6;
/// The share of a round trip by which its two ways are expected to differ. It makes short paths count most.
constexpr double kUsualLopsidedness = 0.005;
/// Coasting for longer than this is worse than taking a new route to be symmetric.
constexpr double kLongestCoast = 300;

/// The delay of a probe that meets no queue.
struct Floor {
  double delay = 0;
  double noise = 0;
  double spread = 0;  ///< From the quickest probe to the median.
};

/// The quickest of n probes is above the floor by about the gap between one probe and the next quickest.
/// Taking that off makes long and short runs agree.
Floor floor_of(std::vector<double>& delays) {
  const std::size_t middle = delays.size() / 2;
  std::ranges::sort(delays);
  const double spread = delays[middle] - delays.front();
  const double gap = spread / static_cast<double>(middle);
  return {delays.front() - gap, gap + kLeastNoise, spread};
}

}  // namespace

void PathReader::add(double out, double back) {
  out_.push_back(out);
  back_.push_back(back);
}

double PathReader::excess_of(double round_trip, double variance) {
  const double tolerance = 3 * std::sqrt(variance + usual_variance_);
  if (!usual_ || round_trip < *usual_ - tolerance) {
    usual_ = round_trip;
    usual_variance_ = variance;
  } else if (round_trip > *usual_ + tolerance) {
    return round_trip - *usual_;
  } else {
    const double gain = usual_variance_ / (usual_variance_ + variance);
    *usual_ += gain * (round_trip - *usual_);
    usual_variance_ = std::max(usual_variance_ * (1 - gain), squared(2 * kLeastNoise));
  }
  return 0;
}

std::optional<PathReading> PathReader::read(double now, double prediction_error) {
  std::vector<double> outs = std::exchange(out_, {});
  std::vector<double> backs = std::exchange(back_, {});
  round_trip_.reset();
  if (outs.size() < kFewestProbes) return std::nullopt;
  const Floor out = floor_of(outs);
  const Floor back = floor_of(backs);
  round_trip_ = std::max(outs.front() + backs.front(), 0.0);

  if (now - explained_at_ > kLongestCoast) usual_.reset();
  const double variance = squared(out.noise) + squared(back.noise);
  const double excess = excess_of(out.delay + back.delay, variance);
  double offset = (out.delay - back.delay) / 2;
  double noise = std::sqrt(variance) / 2;
  if (excess > 0) {
    // A queue or a new route has slowed one way, or both alike. If one of those three stories fits the
    // prediction, the path still tells the time. If none does, the clock coasts.
    const double if_out_slowed = offset - excess / 2;
    const double if_back_slowed = offset + excess / 2;
    offset = std::ranges::min({if_out_slowed, offset, if_back_slowed}, {}, squared);
    noise = std::sqrt(variance + usual_variance_ / 4);
    const bool prediction_possible = if_out_slowed < 0 && if_back_slowed > 0;
    if (prediction_possible && std::abs(offset) > 3 * (noise + prediction_error)) return std::nullopt;
  }
  explained_at_ = now;
  // Ways that jitter differently are loaded differently, and the load may hide the floor of one.
  const double doubt = squared(noise) + squared(*round_trip_ * kUsualLopsidedness) + squared(excess / 4) +
                       squared((out.spread - back.spread) / 2);
  return PathReading{offset, noise, 1 / doubt};
}

}  // namespace framelock
