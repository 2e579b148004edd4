#include "venue/congestion_detector.h"

#include <gmock/gmock.h>

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Detecting : public testing::Test {
 protected:
  Congestion see(const CongestionDetector::Loads& loads) { return detector.detect(now += 20ms, loads, 60ms); }

  /// Shows these extra delays on path 1, 20 ms apart, and returns what is made of the last.
  Congestion see_delays(std::initializer_list<int> delays_ms) {
    Congestion found;
    for (const int ms : delays_ms) found = see({PathLoad{}, {true, ms * 1ms}});
    return found;
  }

  CongestionDetector detector;
  MonoTime now{1h};
};

TEST_F(Detecting, APathIsFullClearOrNeither) {
  const Congestion found =
      see({PathLoad{}, {true, 0ms, 0.3}, {true, 1ms, 0.01}, {true, 8ms}, {true, 0ms, 0.1}});
  EXPECT_EQ(found.paths, 4);
  EXPECT_EQ(found.clear_paths, 1);
  EXPECT_THAT(found.full, ElementsAre(1));
  EXPECT_TRUE(found.is_losing);
  EXPECT_EQ(found.queue, 0ms);
}

TEST_F(Detecting, AQueueThatBuildsUpIsSeenAbove20ms) {
  EXPECT_THAT(see_delays({8, 16, 20}).full, IsEmpty());
  const Congestion found = see_delays({24});
  EXPECT_THAT(found.full, ElementsAre(1));
  EXPECT_EQ(found.queue, 24ms);
  EXPECT_FALSE(found.is_losing);
}

TEST_F(Detecting, PathsThatFillTogetherAreFullWithTheFirst) {
  see({PathLoad{}, {true, 9ms}, {true, 9ms}, {true, 9ms}});
  EXPECT_THAT(see({PathLoad{}, {true, 19ms}, {true, 19ms}, {true, 17ms}}).full, IsEmpty());
  EXPECT_THAT(see({PathLoad{}, {true, 21ms}, {true, 19ms}, {true, 17ms}}).full, ElementsAre(1, 2, 3));
  EXPECT_THAT(see({PathLoad{}, {true, 21ms}, {true, 19ms}, {true, 2ms}}).full, ElementsAre(1));
}

TEST_F(Detecting, AQueueThatGrowsQuicklyIsNotTakenForAStep) {
  EXPECT_EQ(see_delays({7, 19, 23}).queue, 23ms);
}

TEST_F(Detecting, AStepIsALongerRouteAndAQueueOnTopOfItIsStillSeen) {
  for (int look = 0; look < 50; ++look) ASSERT_THAT(see_delays({60}).full, IsEmpty());
  EXPECT_EQ(see_delays({68, 76}).queue, 76ms);
}

TEST_F(Detecting, AStepIsForgottenWhenTheRouteIsShortAgain) {
  EXPECT_EQ(see_delays({60, 0, 8, 16, 24}).queue, 24ms);
}

TEST_F(Detecting, TheVenuesOwnBurstIsExcusedButNotWhatGrowsAfterIt) {
  see_delays({0});
  detector.expect_burst(now, 20ms);
  for (const int ms : {10, 20, 30, 40, 50, 50, 50, 50, 46, 42}) ASSERT_THAT(see_delays({ms}).full, IsEmpty());
  EXPECT_EQ(see_delays({48}).queue, 48ms);
}

TEST_F(Detecting, ABurstExcusesAQueueThatDrainsButNotOneThatStands) {
  for (const int fall_ms : {4, 0}) {
    detector = {};
    detector.expect_burst(now, 100ms);
    see_delays({14, 28, 42, 56, 70, 84});
    bool was_seen = false;
    for (int look = 0; look < 14; ++look) was_seen |= !see_delays({95 - look * fall_ms}).full.empty();
    EXPECT_EQ(was_seen, fall_ms == 0);
  }
}

TEST_F(Detecting, ABurstDoesNotExcuseAQueueFarLongerThanItself) {
  detector.expect_burst(now, 30ms);
  EXPECT_EQ(see_delays({14, 28, 42, 56, 70}).queue, 70ms);
}

TEST_F(Detecting, ASecondBurstDoesNotExcuseMoreOfAQueueThatStands) {
  detector.expect_burst(now, 30ms);
  see_delays({14, 28, 42});
  detector.expect_burst(now, 100ms);
  EXPECT_EQ(see_delays({56, 70}).queue, 70ms);
}

TEST_F(Detecting, ABurstDoesNotExcuseAQueueThatWasThere) {
  see_delays({8, 16, 24});
  detector.expect_burst(now, 100ms);
  EXPECT_EQ(see_delays({32}).queue, 32ms);
}

TEST_F(Detecting, PathsThatWereLatelyFullAreFullAgainAtHalfTheQueue) {
  for (const Duration queue : {8ms, 16ms, 24ms, 0ms, 6ms}) see({PathLoad{}, {true, queue}, {true, queue}});
  EXPECT_THAT(see({PathLoad{}, {true, 12ms}, {true, 12ms}}).full, ElementsAre(1, 2));
  see({PathLoad{}, {true, 0ms}, {true, 0ms}});
  now += 5s;
  EXPECT_THAT(see({PathLoad{}, {true, 12ms}, {true, 12ms}}).full, IsEmpty());
}

TEST_F(Detecting, AQueueAtTheRoutersPortsCountsAsSoonAsItGrows) {
  const auto at_ports = [&](Duration queue) { return see({PathLoad{}, {true, queue, 0, true}}).full; };
  EXPECT_THAT(at_ports(8ms), IsEmpty());
  EXPECT_THAT(at_ports(9ms), IsEmpty());
  EXPECT_THAT(at_ports(14ms), ElementsAre(1));
}

}  // namespace
}  // namespace framelock
