#include "show/crossing.h"

#include "time/invariant.h"

namespace framelock {
namespace {

/// As probes measure it on a route whose delay varies by 5 ms: they see the jitter of both directions.
constexpr Duration kUsualJitter = 7ms;

/// Slices have left before the frame is whole, and a router seldom waits for much of their parity.
Duration time_to_reach_hub(Supply supply, Duration way) {
  return way + (supply.is_scanned() ? 0ns : supply.least_pacing());
}

/// Duration::max() if there is none.
Duration third_quickest(std::span<const Duration> ways) {
  std::array<Duration, 3> quickest{Duration::max(), Duration::max(), Duration::max()};
  std::ranges::partial_sort_copy(ways, quickest);
  return quickest.back();
}

}  // namespace

std::pair<Duration, Duration> two_quickest(std::span<const Duration> ways) {
  invariant(!ways.empty(), "a crossing needs a path");
  Duration quickest = Duration::max();
  Duration second = Duration::max();
  for (const Duration way : ways) {
    second = std::min(second, std::max(quickest, way));
    quickest = std::min(quickest, way);
  }
  return {quickest, ways.size() > 1 ? second : quickest};
}

bool can_cross(Supply supply, Duration way, Duration time_left) {
  return time_to_reach_hub(supply, way) <= time_left;
}

Crossing plan_crossing(Supply supply, std::span<const Duration> ways, Duration time_left) {
  const Rate rate = supply.rate();
  const auto [quickest, second] = two_quickest(ways);
  const Duration hurried = supply.least_pacing();
  const auto is_in_time = [&](Duration way) { return can_cross(supply, way, time_left); };
  // No path is in time by its way, but some packets are quicker than that, and so may be this direction.
  if (!is_in_time(quickest)) return {hurried, std::max(second, time_left)};

  const Duration needed = is_in_time(second) ? second : quickest;
  const Duration at_ease = time_left - FrameTimeline::router_pacing(rate);
  const Duration pacing = std::clamp(at_ease - needed, hurried, FrameTimeline::venue_pacing(rate));
  const Crossing usual{pacing, std::max(needed, at_ease - pacing)};
  // Two paths must each carry the whole frame. With a third, each carries half as much, even in a hurry.
  const Duration third = third_quickest(ways);
  if (usual.takes(third) || third == Duration::max()) return usual;
  const Duration quick = std::min(pacing, time_left - FrameTimeline::kRouterHandling - third);
  return quick >= FrameTimeline::hurried_pacing(rate) ? Crossing{quick, third} : usual;
}

Duration least_crossing_time(Supply supply, std::span<const Duration> ways) {
  return time_to_reach_hub(supply, two_quickest(ways).second) + FrameTimeline::kRouterHandling;
}

Duration easy_crossing_time(Rate rate, std::span<const Duration> ways) {
  return FrameTimeline::venue_pacing(rate) + std::ranges::max(ways) + FrameTimeline::router_pacing(rate);
}

std::vector<Duration> usual_ways(const Show& show, Id from_site, Id to_site) {
  const auto* delays = lookup(show.usual_delays, std::pair(from_site, to_site));
  if (delays == nullptr) return {show.usual_delay(from_site, to_site)};
  std::vector<Duration> ways(delays->begin() + 1, delays->end());  // The first is kLan.
  for (Duration& way : ways) way += kUsualJitter;
  return ways;
}

}  // namespace framelock
