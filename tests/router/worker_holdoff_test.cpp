#include "router/worker_holdoff.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

/// Its frames reach the hub after 80 ms.
Need need_with(Duration delay) { return {{Id{1}, 0, kForever, Priority::kOnAir, delay}, Id{2}, 80ms}; }

Duration holdoff_at(Duration time, const std::vector<Need>& needs) {
  WorkerHoldoff holdoff{Rate{}};
  holdoff.follow(needs);
  for (Duration now = 900ms; now <= time; now += 1ms) holdoff.set_time(ShowTime(now));
  return holdoff.longest();
}

TEST(WorkerHoldoff, FollowsTheLeastSlack) {
  EXPECT_EQ(holdoff_at(1s, {need_with(200ms)}), 6ms);
  EXPECT_EQ(holdoff_at(1s, {need_with(200ms), need_with(112ms)}), 4ms);
}

TEST(WorkerHoldoff, IsShortOnlyWhileAFrameWithLittleSlackIsNearlyDue) {
  const std::vector needs{need_with(200ms), need_with(85ms)};
  EXPECT_EQ(holdoff_at(1000ms, needs), 250us);
  EXPECT_EQ(holdoff_at(1005ms, needs), 250us);
  EXPECT_EQ(holdoff_at(1006ms, needs), 3ms);
  EXPECT_EQ(holdoff_at(1017ms, needs), 1ms);
  EXPECT_EQ(holdoff_at(1006ms, {need_with(85ms), need_with(89ms)}), 250us);
}

}  // namespace
}  // namespace framelock
