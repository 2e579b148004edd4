#include "router/lan_watch.h"

#include <gtest/gtest.h>

#include "link/way_in_meter.h"

namespace framelock {
namespace {

class WatchingTheLan : public testing::Test {
 protected:
  void run_for(Duration span, Duration one, Duration other, bool is_other_up = true) {
    const std::array<PathHealth, 2> neighbours{
        {{.up = true, .delay = length, .way_in = length + one},
         {.up = is_other_up, .delay = length, .way_in = length + other}}};
    for (const MonoTime end = now + span; now < end; now += 20ms) watch.update(now, neighbours, false);
  }

  LanWatch watch;
  Duration length{};  ///< One way, with no wait.
  MonoTime now{1h};
};

TEST_F(WatchingTheLan, ALastingWaitFromEveryNeighbourIsCrowdingUntilWellAfterItEnds) {
  run_for(100ms, 8ms, 9ms);
  EXPECT_FALSE(watch.is_crowded());
  run_for(100ms, 8ms, 9ms);
  run_for(500ms, 0ms, 0ms);
  EXPECT_TRUE(watch.is_crowded());
  run_for(600ms, 0ms, 0ms);
  EXPECT_FALSE(watch.is_crowded());
}

TEST_F(WatchingTheLan, SoIsAShallowQueueThatFillsAndEmptiesAgainAndAgain) {
  for (int round = 0; round < 12; ++round) {
    run_for(20ms, 4ms, 4ms);
    run_for(20ms, 0ms, 0ms);
  }
  EXPECT_TRUE(watch.is_crowded());
}

TEST_F(WatchingTheLan, AWaitNowAndThenIsNot) {
  for (int round = 0; round < 20; ++round) {
    run_for(20ms, 30ms, 30ms);
    ASSERT_FALSE(watch.is_crowded());
    run_for(100ms, 0ms, 0ms);
  }
}

TEST_F(WatchingTheLan, ALongLanIsNotUnlessPacketsWaitAsWell) {
  length = 3ms;
  run_for(1s, 0ms, 0ms);
  EXPECT_FALSE(watch.is_crowded());
  run_for(1s, 2ms, 2ms);
  EXPECT_TRUE(watch.is_crowded());
  EXPECT_EQ(watch.wait(), 2ms);
}

TEST_F(WatchingTheLan, OneSlowNeighbourIsNot) {
  run_for(1s, 80ms, 0ms);
  EXPECT_FALSE(watch.is_crowded());
}

TEST_F(WatchingTheLan, ANeighbourThatIsLostEndsItAtOnce) {
  run_for(1s, 8ms, 9ms);
  run_for(20ms, 8ms, 9ms, false);
  EXPECT_FALSE(watch.is_crowded());
}

TEST(WayInMeter, TellsTheWayInFromTheWayBackWhateverTheClocks) {
  WayInMeter meter;
  MonoTime now{1h};
  const auto way_in_after = [&](Duration out, Duration in, Duration peer_ahead) {
    now += 40ms;
    meter.add({now, now + out + peer_ahead, now + out + peer_ahead, now + out + in});
    return meter.way_in();
  };
  EXPECT_EQ(way_in_after(100us, 100us, 5h), 100us);
  EXPECT_EQ(way_in_after(30ms, 100us, 5h), 100us);
  EXPECT_EQ(way_in_after(100us, 30ms, 5h), 30ms);
  EXPECT_EQ(way_in_after(100us, 100us, -20min), 100us) << "the peer's machine has restarted";
}

}  // namespace
}  // namespace framelock
