#include "venue/twins/carried_stamps.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "venue/twins/table_fit.h"

namespace framelock {
namespace {

/// In periods. Twins that have lost different pictures differ a little on the usual step. So a picture is
/// withheld from the first of these, and goes uncounted only from the second.
constexpr double kMayBeLeap = 0.5;
constexpr double kSurelyLeap = 1.25;

}  // namespace

void CarriedStamps::note(const Sighting& sighting, std::uint32_t tie, bool was_heard_lately) {
  const std::uint32_t timestamp = sighting.timestamp;
  if (last_ && last_excess_ <= kSurelyLeap) count(*last_);
  // Those that were lost may have kept the old pace, up to a jump back at this one.
  if (last_ && sighting.may_follow_loss && was_heard_lately) {
    const std::uint32_t due = last_tie_ + static_cast<std::uint32_t>(TickScale::ticks_at(sighting.came));
    const double lost = scale_.periods_between(*last_, due) - 1;
    count(*last_ + ticks_in(std::max({lost, std::round(lost), 1.0})));
    // Or the first may have leapt, and the twin have sent the rest as far ahead as a table allows.
    if (std::round(lost) > 1)
      last_lost_frame_ = scale_.frame_of(TickScale::ticks_at(sighting.came - scale_.rate().period()) +
                                         ticks_in(0.5 + TableFit::kStepPeriods));
  }
  if (scale_.has_passed(furthest_, timestamp - ticks_in(0.5))) furthest_at_overlap_ = furthest_;

  last_excess_ =
      last_ && !sighting.may_follow_loss ? note_step(scale_.periods_between(*last_, timestamp)) : 0;
  if (sighting.may_follow_loss || last_excess_ > kMayBeLeap) steady_since_ = sighting.arrival;
  last_ = timestamp;
  last_tie_ = tie;
}

bool CarriedStamps::may_clash(const Sighting& sighting, std::uint32_t period_begins) const {
  if (sighting.is_out_of_order) return scale_.has_passed(furthest_at_overlap_, period_begins);
  const bool may_be_leap = sighting.may_follow_loss ? !sighting.captured : last_excess_ > kMayBeLeap;
  return may_be_leap || scale_.has_passed(furthest_, period_begins);
}

void CarriedStamps::count(std::uint32_t timestamp) {
  if (!scale_.has_passed(furthest_, timestamp)) furthest_ = timestamp;
}

double CarriedStamps::note_step(double periods) {
  std::array<double, 2> longest{};
  std::partial_sort_copy(steps_.begin(), steps_.end(), longest.begin(), longest.end(), std::greater());
  steps_.push_back(periods);
  return std::abs(periods) - longest[1];
}

}  // namespace framelock
