#include "venue/twins/stamp_spread.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace framelock {
namespace {

/// Fewer timestamps tell nothing of a stream.
constexpr std::size_t kFewest = 4;
/// To round in another gap gives some pictures other numbers, so that gap must be this much wider.
constexpr double kWiderGap = 1.5;
/// The grid stays while it rounds within this share of a gap from the gap's middle.
constexpr double kOffCentre = 0.125;

/// In periods from where the grid now rounds.
struct Gap {
  double width = 0;
  double middle = 0;
};

}  // namespace

std::int32_t StampSpread::ticks_to_middle(std::uint32_t point) const {
  if (recent_.size() < kFewest) return 0;
  std::vector<double> phases;
  for (const std::uint32_t timestamp : recent_) {
    const double periods = static_cast<std::int32_t>(timestamp - point) / period_ + 0.5;
    phases.push_back(periods - std::floor(periods));
  }
  std::ranges::sort(phases);
  phases.insert(phases.end(), {phases[0] + 1, phases[1] + 1});

  // A gap may have one timestamp in it, so that a wrong one moves nothing.
  Gap widest;
  Gap present;
  for (std::size_t i = 2; i < phases.size(); ++i) {
    const Gap gap{phases[i] - phases[i - 2], (phases[i] + phases[i - 2]) / 2};
    if (gap.width > widest.width) widest = gap;
    if (phases[i] >= 1 && gap.width > present.width) present = gap;
  }
  const Gap& chosen = widest.width > kWiderGap * present.width ? widest : present;
  const double periods = std::remainder(chosen.middle, 1);
  return std::abs(periods) > kOffCentre * chosen.width
             ? static_cast<std::int32_t>(std::lround(periods * period_))
             : 0;
}

}  // namespace framelock
