#include "receiver/load_budget.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace framelock {
namespace {

/// Under overload this much queue is kept, so that the port is never idle.
constexpr Duration kKeptQueue = 2500us;
/// The rest is drained over this long: a few times what a new budget takes to show.
constexpr Duration kDrainTime = 80ms;
constexpr int kWaysToDrain = 4;
constexpr double kHardestDrain = 0.6;
constexpr Duration kLeastGrowth = 300us;
constexpr Duration kMostOverrun = 16ms;
constexpr double kOverrunKept = 0.96;  ///< From one period to the next.
constexpr int kEmptyEvery = 100;
constexpr double kEmptying = 0.85;
/// More than the error of one period's measure.
constexpr double kMuch = 1.3;
/// Something must still come, to show when there is room again.
constexpr double kLeastCopies = 0.15;
/// Slow periods that have lasted this long show the port's own rate.
constexpr Duration kLongestHiccup = 60ms;
constexpr double kFirstStep = 0.04;

}  // namespace

bool LoadBudget::update(const LoadSample& load, double one_copy, Duration period) {
  std::shift_right(recent_.begin(), recent_.end(), 1);
  const Period& latest =
      recent_[0] = {load.burst_rate / one_copy, load.rate / one_copy, load.standing, load.is_sudden};
  // A longer way comes in one step, and a queue grows.
  const bool is_growing =
      !load.was_idle &&
      latest.standing > std::max({kKeptQueue, load.noise, recent_[1].standing + kLeastGrowth}) &&
      (recent_[1].was_sudden || recent_[1].standing > recent_[2].standing + kLeastGrowth);
  // Frames that may leave only late in their period can overrun the window, at a port that then stands idle.
  const bool has_overrun = has_broken_frame_ && std::max(latest.standing, recent_[1].standing) <= kKeptQueue;
  overrun_ = std::max(scaled(overrun_, kOverrunKept),
                      has_overrun ? std::min(load.longest - Allowance::kInWindow, kMostOverrun) : 0ns);
  const bool has_overflowed = std::exchange(may_have_overflowed_, false) && load.longest > kKeptQueue;
  periods_since_overflow_ = has_overflowed ? 0 : std::min(periods_since_overflow_ + 1, kSmoothPeriods);
  const double before = copies_;
  const bool is_harmful = std::exchange(has_broken_frame_, false) && latest.standing > LoadMeter::kNoise;
  if (!steady_ && (is_growing || is_harmful)) {
    steady_ = latest;
    capacity_ = latest.copies;
  }

  // A busy port delivers as much whatever is sent. If less comes, and waits as long, the wait is no queue.
  if (steady_ && std::chrono::abs(latest.standing - steady_->standing) > LoadMeter::kNoise) steady_ = latest;
  const bool is_no_queue =
      steady_ && latest.standing > kKeptQueue && usual_copies() < steady_->copies / kMuch && !is_harmful;
  const bool has_room = latest.standing <= LoadMeter::kNoise &&
                        std::ranges::min(recent_, {}, &Period::copies).copies > capacity_ * kMuch;
  // Under a hard limit little comes, so the first sign that it has gone must be enough.
  const bool is_hard_limit = (steady_ ? capacity_ : copies_) < 1 / kMuch;
  const bool is_lifted = latest.copies >= kOpen && (is_hard_limit || recent_[1].copies >= kOpen);
  if (is_no_queue || has_room || is_lifted) steady_.reset();
  if (is_lifted) copies_ = std::max(copies_, Allowance::kCatchingUp);

  steady_ ? drain(load.way) : follow_bursts(period);
  // It may only be a hiccup, so at first only the standby is held back.
  if (load.is_sudden) copies_ = std::min(copies_, std::max(latest.burst_copies, Allowance::kCatchingUp));
  // Smooth frames wait nowhere, which would soon pass for room.
  if (is_smooth()) copies_ = std::min(copies_, std::max(before, Allowance::kCatchingUp));
  // Packets that go missing show that a slow period was no hiccup.
  if (has_gap_ && !steady_ && latest.burst_copies < 1) copies_ = std::min(copies_, latest.burst_copies);
  // One more period of spare copies would take two to drain. What a hiccup has held up comes all at once.
  const bool is_choked = load.is_sudden && load.senders.size() > 1 && latest.burst_copies < 1;
  const bool lacks_one_copy =
      ((std::exchange(has_gap_, false) || !load.was_idle) && copies_ < 1) || is_choked;
  is_port_short_ = is_smooth() || lacks_one_copy || ((steady_ || is_port_short_) && copies_ < 2);
  copies_ = std::clamp(copies_, is_port_short_ ? kLeastCopies : Allowance::kCatchingUp, kOpen);
  return !is_no_queue;
}

double LoadBudget::usual_copies() const {
  auto sorted = recent_;
  std::ranges::sort(sorted, {}, &Period::copies);
  return sorted[sorted.size() / 2].copies;
}

void LoadBudget::drain(Duration way) {
  const double excess =
      to_seconds(recent_[0].standing - kKeptQueue + overrun_) / to_seconds(kDrainTime + kWaysToDrain * way);
  // One slow period stands only until the median is a measure, however much room that shows. A period with no
  // queue may have been idle in part, so it can only hint that there is more room.
  if (std::isfinite(usual_copies()))
    capacity_ = recent_[0].standing > LoadMeter::kNoise
                    ? usual_copies()
                    : std::min(usual_copies(), capacity_ * (1 + kFirstStep / 2));
  copies_ = capacity_ * std::max(1 - excess, kHardestDrain);
  // The queue is emptied now and then, or it would come to pass for the usual delay.
  if (++periods_drained_ % kEmptyEvery == 0) copies_ *= kEmptying;
  step_ = 0;
}

/// One slow period may be a hiccup, so the best of a few counts. A budget that fits leaves nothing waiting,
/// and so hides the limit: it grows by steps, which double while they meet none.
void LoadBudget::follow_bursts(Duration period) {
  step_ = std::clamp(2 * step_, kFirstStep, 1.0);
  const auto lately = std::span(recent_).first(2 * period > kLongestHiccup ? 2 : 3);
  const double seen = std::ranges::max(lately, {}, &Period::burst_copies).burst_copies;
  const double wanted = copies_ * (1 + step_);
  if (recent_[0].burst_copies < wanted * (1 + step_)) step_ = 0;
  copies_ = std::min(seen, copies_ * (1 + std::max(step_, kFirstStep / 2)));
}

}  // namespace framelock
