#include "venue/twins/table_fit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace framelock {
namespace {

/// A source that drifts fast is given its notice sooner, so as to be no further out than this when it slips.
constexpr double kFurthestPeriods = 0.75;
/// More than this is a change in the source's way, and will not go on.
constexpr double kMostDrift = 1000e-6;
/// In ticks. What is stamped half a period after a picture, as its second field is, stays in its frame
/// however the sender rounds.
constexpr double kRounding = 3;
/// Fewer tell nothing of a stream.
constexpr std::size_t kFewestSteps = 8;

std::uint32_t plus(std::uint32_t lead, double ticks) {
  return lead + static_cast<std::uint32_t>(std::llround(ticks));
}

}  // namespace

std::uint32_t TableFit::tie_of(std::uint32_t timestamp, ShowTime captured) {
  return timestamp - static_cast<std::uint32_t>(TickScale::ticks_at(captured));
}

double TableFit::periods_late(std::uint32_t lead, std::uint32_t tie) const {
  return scale_.periods_between(tie, lead) + 0.5;
}

bool TableFit::suits(const TableSegment& segment, std::uint32_t tie, double periods) const {
  return !segment.is_by_arrival && std::abs(periods_late(segment.lead, tie)) <= periods;
}

void TableFit::note(const Sighting& sighting) {
  const auto step =
      static_cast<std::int32_t>(sighting.timestamp - std::exchange(last_timestamp_, sighting.timestamp));
  if (!sighting.may_follow_loss && step > 0) steps_.push_back(step);
  // Cues may come at any time, so only data that comes with every frame tells where its periods lie.
  if (essence_ == Essence::kData && std::abs(step / scale_.period() - 1) >= 0.25) stamps_.clear();
  stamps_.add(sighting.timestamp);
}

std::int32_t TableFit::short_step() const {
  const auto half = static_cast<std::int32_t>(scale_.period() / 2);
  if (steps_.size() < kFewestSteps) return half;
  std::vector<std::int32_t> steps(steps_.begin(), steps_.end());
  std::ranges::nth_element(steps, steps.begin() + 1);
  return steps[1] - 1;
}

std::uint32_t TableFit::fresh_lead(const Sighting& sighting, std::uint32_t tie) {
  stamps_.clear();
  drifted_from_.reset();
  const double half = scale_.period() / 2;
  // A cue that tells its own time goes to the nearest frame. Anything else is put in the middle of a period.
  if (essence_ == Essence::kData && !sighting.is_free) return plus(tie, -half);
  const std::int64_t captured = TickScale::unwrap(sighting.timestamp, tie, sighting.arrival);
  const FrameNumber nearest = scale_.frame_of(captured + std::llround(half));
  return plus(sighting.timestamp - static_cast<std::uint32_t>(scale_.start_of(nearest)), kRounding - half);
}

std::optional<std::uint32_t> TableFit::better_lead(std::uint32_t lead, const Sighting& sighting,
                                                   std::uint32_t tie, Duration notice) {
  const double periods = periods_late(lead, tie);
  const double to_come = periods_to_come(periods, sighting.arrival, notice);
  const FrameNumber frame = scale_.frame_of(TickScale::unwrap(sighting.timestamp, lead, sighting.arrival));
  const std::uint32_t middle =
      plus(lead + static_cast<std::uint32_t>(scale_.start_of(frame)), scale_.period() / 2);
  const std::uint32_t moved = lead + static_cast<std::uint32_t>(stamps_.ticks_to_middle(middle));
  const double moved_periods = periods_late(moved, tie);
  const bool slips =
      std::abs(moved_periods) > kSlipPeriods || std::abs(moved_periods + to_come) > kFurthestPeriods;
  const std::uint32_t better = slips ? slipped(moved, tie) : moved;
  return better != lead ? std::optional(better) : std::nullopt;
}

std::uint32_t TableFit::slipped(std::uint32_t lead, std::uint32_t tie) const {
  return plus(lead, -std::round(periods_late(lead, tie)) * scale_.period());
}

double TableFit::periods_to_come(double periods, ShowTime now, Duration notice) {
  // A step is no drift.
  if (std::abs(periods - std::exchange(last_periods_, periods)) > kFurthestPeriods - kSlipPeriods)
    drifted_from_.reset();
  const auto [since, periods_then] = *(drifted_from_ = drifted_from_.value_or(std::pair(now, periods)));
  if (notice == 0s) return 0;
  // Over less time than the notice, what it sees is mostly noise, and must not be magnified.
  const double most = kMostDrift * to_seconds(notice) * scale_.rate().per_second();
  return std::clamp((periods - periods_then) * to_seconds(notice) / to_seconds(std::max(now - since, notice)),
                    -most, most);
}

}  // namespace framelock
