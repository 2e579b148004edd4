#include "venue/path_room.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

constexpr PathLoad kOverflowing{
    .in_use = true, .queue = 100ms, .recent_loss = 0.5, .delivered_mbps = 10, .is_short = true};

class FindingRoom : public testing::Test {
 protected:
  void run_for(Duration span, const PathLoad& load = {.in_use = true}) {
    for (const MonoTime end = now + span; now < end; now += 10ms)
      room.update(now, {load, load.queue > kFullQueue, in_hand, 50ms, 50, used_mbps, is_covered});
  }
  /// Until it tries more, which then proves too much.
  Duration fail_a_try() {
    const MonoTime began = now;
    while (room.tried_mbps() == 0) run_for(10ms);
    const Duration waited = now - began;
    run_for(10ms, {.in_use = true, .queue = 25ms});
    return waited;
  }

  PathRoom room;
  MonoTime now{1h};
  Duration in_hand = 150ms;
  double used_mbps = 9;
  bool is_covered = false;
};

TEST_F(FindingRoom, APathThatOverflowsHasALittleLessThanItDelivers) {
  run_for(10ms, kOverflowing);
  EXPECT_DOUBLE_EQ(room.mbps(), 9.6);
}

TEST_F(FindingRoom, NeitherLossNorDelayAloneIsProof) {
  run_for(5s, {.in_use = true, .recent_loss = 0.5, .delivered_mbps = 10, .is_short = true});
  run_for(5s, {.in_use = true, .queue = 300ms, .delivered_mbps = 10});
  EXPECT_EQ(room.mbps(), kUnlimited);
}

TEST_F(FindingRoom, ThePaceThatIsKeptForAPolicerIsNoProof) {
  PathLoad shaped = kOverflowing;
  shaped.is_tight = true;
  run_for(5s, shaped);
  EXPECT_EQ(room.mbps(), kUnlimited);
}

TEST_F(FindingRoom, AQueueThatDropsNothingMayGrowUntilFramesAreLate) {
  PathLoad growing{.in_use = true, .queue = 140ms, .delivered_mbps = 10, .is_short = true};
  run_for(1s, growing);
  EXPECT_EQ(room.mbps(), kUnlimited);
  growing.queue = 160ms;
  run_for(10ms, growing);
  EXPECT_LT(room.mbps(), 10);
}

TEST_F(FindingRoom, ATryThatFailsIsUndoneAtOnceAndTheNextWaitsLonger) {
  in_hand = 30ms;
  run_for(10ms, kOverflowing);
  for (const Duration wait : {250ms, 500ms, 1000ms, 2000ms, 4000ms, 8000ms, 8000ms}) {
    EXPECT_EQ(fail_a_try(), wait);
    EXPECT_EQ(room.tried_mbps(), 0);
    EXPECT_DOUBLE_EQ(room.mbps(), 9.6);
  }
  is_covered = true;
  fail_a_try();
  EXPECT_EQ(fail_a_try(), 1s);
}

TEST_F(FindingRoom, ATryGivesNoRoomUntilItHasPassed) {
  run_for(10ms, kOverflowing);
  run_for(300ms);
  run_for(1s, {.in_use = true, .queue = 8ms});
  EXPECT_GT(room.tried_mbps(), 11);
  EXPECT_DOUBLE_EQ(room.mbps(), 9.6);
  run_for(10ms);
  EXPECT_GT(room.mbps(), 11);
}

TEST_F(FindingRoom, WhatATryHasDeliveredIsKept) {
  run_for(10ms, kOverflowing);
  run_for(1100ms, {.in_use = true, .delivered_mbps = 15});
  run_for(10ms, {.in_use = true, .queue = 25ms});
  EXPECT_DOUBLE_EQ(room.mbps(), 14.4);
}

TEST_F(FindingRoom, ALimitIsLiftedAtOnceIfFarMoreGoesThrough) {
  used_mbps = 15;
  run_for(1s, kOverflowing);
  run_for(400ms);
  EXPECT_LT(room.mbps(), 10);
  run_for(150ms);
  EXPECT_EQ(room.mbps(), kUnlimited);
}

TEST_F(FindingRoom, ALimitThatHasGoneIsSoonLifted) {
  run_for(10ms, kOverflowing);
  run_for(2500ms);
  EXPECT_EQ(room.mbps(), kUnlimited);
}

}  // namespace
}  // namespace framelock
