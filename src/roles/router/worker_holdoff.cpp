#include "router/worker_holdoff.h"

#include "schedule/timing.h"

namespace framelock {
namespace {

constexpr Duration kUsual = InterruptModerator::kUsualHoldoff;
constexpr Duration kHurried = 250us;
/// However long the delay, a take's frame is soon due.
constexpr Duration kMostSpareLag = 50ms;

}  // namespace

void WorkerHoldoff::follow(const std::vector<Need>& needs) {
  tight_delays_.clear();
  next_due_ = {};
  Duration least_slack = kMaxDelay;
  for (const Need& need : needs) {
    const Duration slack = need.frames.delay - need.usual_arrival;
    least_slack = std::min(least_slack, slack);
    // A frame's packets wait once at the neighbour that they come to, and once here.
    if (slack < 2 * kUsual + FrameTimeline::kRouterHandling &&
        std::ranges::count(tight_delays_, need.frames.delay) == 0)
      tight_delays_.push_back(need.frames.delay);
  }
  // A warm cut has only the lead, in which a wake, a fetch and its answer may each wait.
  const Duration spare = needs.empty() ? kUsual : FrameTimeline::spare_for_reading(rate_, least_slack);
  longest_ = std::clamp(spare, kUsual, schedule::kLeastLead / 5);
  // A share, a fetch of it and the answer each wait as long.
  spare_lag_ = std::clamp(least_slack / 3, 0ns, kMostSpareLag);
}

void WorkerHoldoff::set_time(ShowTime now) {
  if (tight_delays_.empty()) return;
  if (now > next_due_) {
    next_due_ = ShowTime::max();
    for (const Duration delay : tight_delays_)
      next_due_ = std::min(next_due_, rate_.capture(rate_.frame_from(now - delay)) + delay);
  }
  longest_ = std::clamp((next_due_ - FrameTimeline::kRouterHandling - now) / 4, kHurried, kUsual);
}

}  // namespace framelock
