#include "show/crossing.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace framelock {
namespace {

const Rate kRate{50, 1};
const std::vector<Duration> kWays{75ms, 55ms, 85ms, 65ms};

std::ptrdiff_t taken(const Crossing& crossing, const std::vector<Duration>& ways) {
  return std::ranges::count_if(ways, [&](Duration way) { return crossing.takes(way); });
}

/// The paths that it takes, and that bring the whole frame with time to send it on.
std::ptrdiff_t in_time(const std::vector<Duration>& ways, Duration time_left,
                       Duration to_send_on = FrameTimeline::kRouterHandling) {
  const Crossing crossing = plan_crossing(Supply::whole(kRate), ways, time_left);
  return std::ranges::count_if(ways, [&](Duration way) {
    return crossing.takes(way) && crossing.pacing + way + to_send_on <= time_left;
  });
}

Duration draw_ms(int most) { return *rc::gen::inRange(0, most * 10) * 100us; }

std::vector<Duration> draw_ways() {
  std::vector<Duration> ways(*rc::gen::inRange(1, 5));
  std::ranges::generate(ways, [] { return draw_ms(100); });
  return ways;
}

TEST(Crossing, AScannedFrameIsSlicedOnlyWhenHurryingIsNotEnough) {
  EXPECT_FALSE(plan_crossing(Supply::scanned(kRate), kWays, 80ms).calls_for_slices(kRate));
  for (const Duration time_left : {79ms, 71ms, 65ms}) {
    const Crossing crossing = plan_crossing(Supply::scanned(kRate), kWays, time_left);
    EXPECT_TRUE(crossing.calls_for_slices(kRate));
    EXPECT_EQ(taken(crossing, kWays), 2);
    EXPECT_FALSE(plan_crossing(Supply::whole(kRate), kWays, time_left).calls_for_slices(kRate));
  }
  EXPECT_EQ(
      least_crossing_time(Supply::whole(kRate), kWays) - least_crossing_time(Supply::scanned(kRate), kWays),
      FrameTimeline::hurried_pacing(kRate));
}

TEST(Crossing, SlowPathsGoFirstThenTheEasyPaceThenTheSpare) {
  const Duration hurried = FrameTimeline::hurried_pacing(kRate);
  for (const auto& [time_left, paths, pacing] :
       std::vector<std::tuple<Duration, int, Duration>>{{200ms, 4, 15ms},
                                                        {108ms, 4, 15ms},
                                                        {107ms, 3, 15ms},
                                                        {90ms, 3, 11ms},
                                                        {86ms, 3, 7ms},
                                                        {85ms, 2, 12ms},
                                                        {76ms, 2, hurried},
                                                        {72ms, 2, hurried},
                                                        {71ms, 1, 8ms},
                                                        {66ms, 1, hurried}}) {
    const Crossing crossing = plan_crossing(Supply::whole(kRate), kWays, time_left);
    EXPECT_EQ(taken(crossing, kWays), paths) << to_ms(time_left);
    EXPECT_EQ(crossing.pacing, pacing) << to_ms(time_left);
  }
}

RC_GTEST_PROP(Crossing, APathThatIsAddedNeverCostsAFrameItsTimeOrItsSparePath, ()) {
  std::vector<Duration> ways = draw_ways();
  const Duration time_left = draw_ms(130);
  const auto before = in_time(ways, time_left);
  ways.push_back(draw_ms(200));
  RC_ASSERT(in_time(ways, time_left) >= std::min<std::ptrdiff_t>(before, 2));
}

RC_GTEST_PROP(Crossing, NoRowIsSpentOnALatePathWhileAnyIsInTime, ()) {
  const std::vector<Duration> ways = draw_ways();
  const Duration time_left = draw_ms(130);
  const auto all = taken(plan_crossing(Supply::whole(kRate), ways, time_left), ways);
  RC_ASSERT(all > 0);
  RC_ASSERT(in_time(ways, time_left, 0ns) == 0 || in_time(ways, time_left, 0ns) == all);
  std::vector<Duration> sorted = ways;
  std::ranges::sort(sorted);
  const Duration spare = sorted.at(std::min<std::size_t>(1, sorted.size() - 1));
  if (sorted.front() + FrameTimeline::hurried_pacing(kRate) > time_left) {
    // With none in time it tries the two quickest, and any other whose first packets can still arrive.
    const auto is_tried = [&](Duration way) { return way <= spare || way <= time_left; };
    RC_ASSERT(all == std::ranges::count_if(ways, is_tried));
    return;
  }
  // Only the spare path, or one that ties with it, may leave a router less than its usual time.
  const Duration slowest = sorted.at(static_cast<std::size_t>(all - 1));
  RC_ASSERT(slowest <= spare || in_time(ways, time_left) == all);
}

TEST(Crossing, WithNoPathInTimeItTriesThoseThatTieOrCanBegin) {
  for (const auto& [ways, time_left, paths] :
       std::vector<std::tuple<std::vector<Duration>, Duration, int>>{{{10ms, 42ms, 42ms}, 0ms, 3},
                                                                     {{10ms, 42ms, 43ms}, 0ms, 2},
                                                                     {{10ms, 11ms, 12ms}, 12ms, 3},
                                                                     {{10ms, 11ms, 13ms}, 12ms, 2}})
    EXPECT_EQ(taken(plan_crossing(Supply::whole(kRate), ways, time_left), ways), paths);
}

RC_GTEST_PROP(Crossing, TheLeastTimeIsJustEnoughForASparePath, ()) {
  const std::vector<Duration> ways = draw_ways();
  const Duration least = least_crossing_time(Supply::whole(kRate), ways);
  const auto wanted = std::min<std::ptrdiff_t>(std::ssize(ways), 2);
  RC_ASSERT(in_time(ways, least + draw_ms(100)) >= wanted);
  RC_ASSERT(in_time(ways, least - 1us) < wanted);
}

}  // namespace
}  // namespace framelock
