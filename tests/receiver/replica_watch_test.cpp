#include "receiver/replica_watch.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

using enum ReplicaWatch::Proof;

constexpr ShowTime kStart = ShowTime{} + 1h;
constexpr Id kOne{1};
constexpr Id kOther{2};
/// Each router is the first replica of the flow with its own number, and stands by for the other.
constexpr ReplicaWatch::Replicas replicas_of(Id flow) { return {flow, flow == kOne ? kOther : kOne}; }

class ReplicaWatchTest : public testing::Test {
 protected:
  ReplicaWatchTest() { play(5, {kOne, kOther}); }

  /// For so many periods, `sound` routers send whole frames and `lossy` ones only parts.
  void play(int periods, const std::vector<Id>& sound, const std::vector<Id>& lossy = {},
            ReplicaWatch::Proof proof = kWholeFrame) {
    for (int period = 0; period < periods; ++period) {
      for (const Id router : lossy) watch_.on_batch(router, replicas_of(router), router);
      for (const Id router : sound) {
        watch_.on_batch(router, replicas_of(router), router);
        watch_.on_whole_frame(router, router);
      }
      watch_.poll(now_ += 20ms, 20ms, 30ms, proof);
    }
  }

  ReplicaWatch watch_;
  ShowTime now_ = kStart;
};

TEST_F(ReplicaWatchTest, AStandbyIsNeededWhileTheFirstMakesNoFrameWhole) {
  play(2, {kOther}, {kOne});
  EXPECT_TRUE(watch_.is_standby_needed(kOne));
  EXPECT_FALSE(watch_.is_standby_needed(kOther));
  EXPECT_FALSE(watch_.is_catching_up(now_));
  play(1, {kOne, kOther});
  EXPECT_FALSE(watch_.is_standby_needed(kOne));
}

TEST_F(ReplicaWatchTest, AtAFullPortOnlySilenceCounts) {
  play(5, {kOther}, {kOne}, kAnyPacket);
  EXPECT_FALSE(watch_.is_standby_needed(kOne));
  play(2, {kOther}, {}, kAnyPacket);
  EXPECT_TRUE(watch_.is_standby_needed(kOne));
}

TEST_F(ReplicaWatchTest, WhenBothStopTheFirstIsLeftToCatchUp) {
  play(3, {});
  EXPECT_FALSE(watch_.is_standby_needed(kOne));
  EXPECT_TRUE(watch_.is_catching_up(now_));
}

TEST_F(ReplicaWatchTest, ReplicasAreToldAgainAsSoonAsAStopEnds) {
  play(3, {});
  watch_.on_batch(kOne, replicas_of(kOne), kOne);
  EXPECT_TRUE(watch_.poll(now_ + 1ms, 20ms, 30ms, kWholeFrame));
  watch_.on_batch(kOne, replicas_of(kOne), kOne);
  EXPECT_FALSE(watch_.poll(now_ + 2ms, 20ms, 30ms, kWholeFrame));
}

TEST(ReplicaWatch, TheSilenceOfTheOnlyFirstReplicaIsNoStopOfAll) {
  ReplicaWatch watch;
  watch.on_batch(kOne, replicas_of(kOne), kOne);
  watch.poll(kStart, 20ms, 30ms, kWholeFrame);
  watch.poll(kStart + 60ms, 20ms, 30ms, kWholeFrame);
  EXPECT_TRUE(watch.is_standby_needed(kOne));
  EXPECT_FALSE(watch.is_catching_up(kStart + 60ms));
}

TEST_F(ReplicaWatchTest, OneRoutersBrokenFramesAreItsOwnUntilAnothersBreak) {
  watch_.on_broken_frame(kOne);
  EXPECT_TRUE(watch_.breaks_only_one_router());
  watch_.on_broken_frame(kOther);
  EXPECT_FALSE(watch_.breaks_only_one_router());
}

}  // namespace
}  // namespace framelock
