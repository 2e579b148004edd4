#include "schedule/timing.h"

#include <gtest/gtest.h>

namespace framelock::schedule {
namespace {

TEST(Timing, ADecisionTakesThreeDelaysAtWorst) {
  EXPECT_EQ(decision_time({80ms, 80ms, 80ms}), 240ms);
  EXPECT_EQ(decision_time({80ms, 60ms, 40ms}), 220ms);
  EXPECT_EQ(decision_time({0ms, 80ms, 80ms}), 240ms);
}

TEST(Timing, TheLeadInsideAHubIsAllMargin) { EXPECT_EQ(lead_for({200us, 200us, 200us}), 30ms); }

TEST(Timing, ALongLeadHasMoreMargin) {
  EXPECT_EQ(lead_for({85ms, 85ms, 85ms}, {25ms, 25ms, 25ms}), 255ms + 22ms);
  EXPECT_EQ(lead_for({60ms, 60ms, 65ms}, {60ms, 60ms, 65ms}), 190ms + 32ms);
  EXPECT_EQ(lead_for({85ms, 85ms, 85ms}, {80ms, 80ms, 80ms}), 255ms + 42ms);
}

TEST(Timing, ASlotHasClosedAtTheVeryTimeThatItCloses) {
  const Timebase timebase{.locked = true, .show_origin = ShowTime(1'800'000'000s), .skew = 200e-6};
  const Production production{.delay = 200ms};
  const Conditions conditions{timebase, {60000, 1001}, production, 30ms};
  const FrameNumber first = conditions.closed_by(MonoTime(1h));
  for (FrameNumber tick = first; tick < first + 2000; ++tick) {
    ASSERT_EQ(conditions.closed_by(conditions.closes(tick)), tick);
    ASSERT_EQ(conditions.closed_by(conditions.closes(tick) - 1us), tick - 1);
  }
}

}  // namespace
}  // namespace framelock::schedule
