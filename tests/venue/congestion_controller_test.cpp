#include "venue/congestion_controller.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

using enum CongestionController::State;

constexpr double kIdleCameras = 10;
constexpr Duration kRoundTrip = 60ms;

const Congestion kCalm{.paths = 4, .clear_paths = 4};
const Congestion kLoss{.paths = 4, .full = {1, 2, 3, 4}, .is_losing = true};
Congestion queue_of(Duration queue) { return {.paths = 4, .full = {1, 2, 3, 4}, .queue = queue}; }

class Controlling : public testing::Test {
 protected:
  /// Shows it every 20 ms, with the queue longer by `growth` each time.
  void run_for(Duration span, Congestion congestion = kCalm, Duration growth = {}) {
    for (const MonoTime end = now + span; now < end; now += 20ms, congestion.queue += growth)
      controller.update(now, congestion, demand, kRoundTrip);
  }
  void squeeze_for(Duration span) { run_for(span, queue_of(24ms), 8ms); }

  CongestionController::Demand demand{.on_air = 2, .idle = kIdleCameras};
  CongestionController controller;
  MonoTime now{1h};
};

TEST_F(Controlling, IdleCamerasGoFirstThenProtectionAndTheyReturnInReverse) {
  squeeze_for(40ms);
  EXPECT_EQ(controller.state(), kShedding);
  EXPECT_EQ(controller.idle_allowance(), 0);
  run_for(400ms, queue_of(40ms), 8ms);
  EXPECT_EQ(controller.state(), kLean);
  run_for(800ms);
  EXPECT_EQ(controller.state(), kRecovering);
  EXPECT_EQ(controller.idle_allowance(), 0);
  run_for(1500ms);
  EXPECT_GE(controller.idle_allowance(), kIdleCameras);
  run_for(1500ms);
  EXPECT_EQ(controller.state(), kOpen);
}

TEST_F(Controlling, WithLittleToShedProtectionGoesAsSoonAsTheQueueHasDoubled) {
  demand = {.on_air = 4, .idle = 1};
  squeeze_for(60ms);
  EXPECT_EQ(controller.state(), kShedding);
  run_for(20ms, queue_of(48ms));
  EXPECT_EQ(controller.state(), kLean);
}

TEST_F(Controlling, ATakeThatUndoesTheSheddingCostsProtectionAtOnce) {
  demand = {.on_air = 2, .idle = 2};
  run_for(40ms, queue_of(24ms));
  ASSERT_EQ(controller.state(), kShedding);
  demand = {.on_air = 3, .idle = 1};
  run_for(20ms, queue_of(24ms));
  EXPECT_EQ(controller.state(), kLean);
}

TEST_F(Controlling, PathsThatWereLatelyFullGetNoBacklogAndNoTimeToOverflow) {
  demand = {.on_air = 4, .idle = 1};
  run_for(20ms, {.paths = 4, .clear_paths = 4, .were_full_lately = true});
  EXPECT_FALSE(controller.has_room_to_spare());
  run_for(20ms, {.paths = 4, .full = {1, 2, 3, 4}, .queue = 12ms, .were_full_lately = true});
  EXPECT_EQ(controller.state(), kLean);
  EXPECT_EQ(controller.idle_allowance(), 0);
}

TEST_F(Controlling, SeveralColdTakesGoLeanOnlyOnPathsThatWereLatelyFull) {
  const Congestion wary{.paths = 4, .clear_paths = 4, .were_full_lately = true};
  demand.cold_takes = 2;
  run_for(20ms);
  EXPECT_FALSE(controller.is_lean());
  run_for(20ms, wary);
  EXPECT_TRUE(controller.is_lean());
  demand.cold_takes = 1;
  run_for(20ms, wary);
  EXPECT_FALSE(controller.is_lean());
}

TEST_F(Controlling, ColdTakesGoLeanOnPathsThatHaveNarrowedOnlyIfTheyDoubleTheLoad) {
  const Congestion narrowed{.paths = 4, .clear_paths = 4, .have_narrowed = true};
  demand = {.on_air = 4, .cold_takes = 2};
  run_for(20ms, narrowed);
  EXPECT_TRUE(controller.is_lean());
  demand.idle = 1;
  run_for(20ms, narrowed);
  EXPECT_FALSE(controller.is_lean());
}

TEST_F(Controlling, AQueueThatLeanCopiesDoNotDrainGetsBareOnesForTheRestOfTheTrouble) {
  demand.idle = 0;
  run_for(700ms, queue_of(90ms));
  ASSERT_EQ(controller.state(), kLean);
  EXPECT_FALSE(controller.is_bare());
  run_for(300ms, queue_of(90ms));
  EXPECT_TRUE(controller.is_bare());
  run_for(800ms);
  ASSERT_EQ(controller.state(), kRecovering);
  EXPECT_FALSE(controller.is_bare());
  squeeze_for(20ms);
  EXPECT_TRUE(controller.is_bare());
  run_for(5s);
  squeeze_for(20ms);
  EXPECT_FALSE(controller.is_bare());
}

TEST_F(Controlling, ParityReturnsIfBareCopiesDoNotDrainItEither) {
  demand.idle = 0;
  run_for(1600ms, queue_of(90ms));
  EXPECT_EQ(controller.state(), kLean);
  EXPECT_FALSE(controller.is_bare());
}

TEST_F(Controlling, ALeanGatewayResendsWhatIsOnAirOnceTheQueueHasGone) {
  run_for(500ms, queue_of(70ms));
  run_for(20ms);
  ASSERT_EQ(controller.state(), kLean);
  EXPECT_TRUE(controller.may_resend(true));
}

TEST_F(Controlling, AQueueThatHasStoppedGrowingIsLeftToDrainUnlessItIsDeep) {
  run_for(2s, queue_of(50ms));
  EXPECT_EQ(controller.state(), kShedding);
  EXPECT_EQ(controller.idle_allowance(), 0);
  controller = {};
  run_for(2s, queue_of(70ms));
  EXPECT_EQ(controller.state(), kLean);
}

TEST_F(Controlling, AQueueThatReturnsShedsEveryIdleCameraAgain) {
  squeeze_for(40ms);
  run_for(1400ms);
  ASSERT_GT(controller.idle_allowance(), 2);
  squeeze_for(40ms);
  EXPECT_EQ(controller.state(), kShedding);
  EXPECT_EQ(controller.idle_allowance(), 0);
}

TEST_F(Controlling, LossThatReturnsShedsHalf) {
  squeeze_for(40ms);
  run_for(1340ms);
  ASSERT_EQ(controller.idle_allowance(), 6);
  run_for(20ms, kLoss);
  EXPECT_EQ(controller.idle_allowance(), 3);
}

TEST_F(Controlling, AfterABriefTroubleEachStepAddsHalfToTheLoad) {
  squeeze_for(40ms);
  run_for(560ms);
  for (const double allowance : {0, 1, 3, 6, 10}) {
    EXPECT_EQ(controller.idle_allowance(), allowance);
    run_for(260ms);
  }
}

TEST_F(Controlling, LateNewsOfWhatAQueueDroppedDoesNotSlowTheReturn) {
  squeeze_for(40ms);
  run_for(20ms);
  run_for(400ms, kLoss);
  run_for(900ms);
  EXPECT_EQ(controller.idle_allowance(), 6);
}

TEST_F(Controlling, ALongLossThatEndsByItselfIsLeftAsBrisklyAsABriefOne) {
  run_for(6s, kLoss);
  run_for(100ms);
  for (const double allowance : {0, 1, 3, 6, 10}) {
    EXPECT_EQ(controller.idle_allowance(), allowance);
    run_for(500ms);
  }
}

TEST_F(Controlling, AfterALongQueueCamerasWaitAndReturnOneByOneUpToWhereItCameBack) {
  run_for(4s, queue_of(70ms));
  while (controller.idle_allowance() < 3) run_for(20ms);
  ASSERT_EQ(controller.idle_allowance(), 3);
  squeeze_for(40ms);
  run_for(1900ms);
  for (const double allowance : {0, 1, 2, 3, 6, 10}) {
    EXPECT_EQ(controller.idle_allowance(), allowance);
    run_for(260ms);
  }
}

TEST_F(Controlling, ASecondBriefTroubleIsNotALongOne) {
  run_for(1100ms, queue_of(21ms), 1ms);
  run_for(2500ms);
  ASSERT_EQ(controller.state(), kRecovering);
  squeeze_for(40ms);
  run_for(1600ms);
  EXPECT_GE(controller.idle_allowance(), kIdleCameras);
}

TEST_F(Controlling, WithNothingOnAirFiveCamerasAreBackInThreeSteps) {
  demand = {.idle = 5};
  run_for(300ms, kLoss);
  ASSERT_EQ(controller.idle_allowance(), 0);
  run_for(1200ms);
  EXPECT_GE(controller.idle_allowance(), 5);
}

TEST_F(Controlling, LossWithoutAQueueNeverCostsProtection) {
  run_for(10s, kLoss);
  EXPECT_EQ(controller.state(), kShedding);
  EXPECT_EQ(controller.idle_allowance(), 0);
}

TEST_F(Controlling, OneBadPathOfTwoStaysInUseAndNothingIsShed) {
  run_for(5s, {.paths = 2, .clear_paths = 1, .full = {1}, .queue = 21ms, .is_losing = true}, 1ms);
  EXPECT_EQ(controller.state(), kOpen);
  EXPECT_EQ(controller.covered_path(), 1);
  EXPECT_TRUE(controller.may_resend(false));
  run_for(20ms, {.paths = 2, .full = {1, 2}, .is_losing = true});
  EXPECT_EQ(controller.idle_allowance(), 0);
}

TEST_F(Controlling, OfTwoBadPathsInFourOneIsRestedAndNothingIsShed) {
  const Congestion both{.paths = 4, .clear_paths = 2, .full = {1, 2}, .is_losing = true};
  const Congestion while_resting{.paths = 3, .clear_paths = 2, .full = {2}, .is_losing = true};
  // Long enough for the rest to end, and to begin again, three times.
  for (const MonoTime end = now + 10s; now < end;) {
    run_for(20ms, controller.rested_path() == 1 ? while_resting : both);
    ASSERT_GT(controller.idle_allowance(), kIdleCameras);
  }
  EXPECT_EQ(controller.rested_path(), 1);
  EXPECT_EQ(controller.covered_path(), 2);
}

TEST_F(Controlling, ARestEndsAfterThreeSecondsOrWhenTheOtherPathsFill) {
  const Congestion one_full{.paths = 4, .clear_paths = 3, .full = {2}, .queue = 24ms};
  run_for(20ms, one_full);
  run_for(2900ms);
  EXPECT_EQ(controller.rested_path(), 2);
  EXPECT_GT(controller.idle_allowance(), kIdleCameras);
  run_for(100ms);
  EXPECT_EQ(controller.state(), kOpen);
  run_for(20ms, one_full);
  squeeze_for(20ms);
  EXPECT_EQ(controller.state(), kShedding);
  EXPECT_EQ(controller.rested_path(), std::nullopt);
}

TEST_F(Controlling, NothingIsResentIntoAQueueAndOnlyWhatIsOnAirUntilAllIsBack) {
  squeeze_for(40ms);
  EXPECT_FALSE(controller.may_resend(true));
  run_for(20ms);
  EXPECT_TRUE(controller.may_resend(true));
  EXPECT_FALSE(controller.may_resend(false));
}

// Twin gateways each send two cameras on air and up to ten more into one queue, which drains ten cameras'
// worth. The second twin begins later, and hears of the queue later.
TEST(TwinControllers, ShareABottleneckEvenlyAndNeitherGivesUpProtection) {
  constexpr double kCapacityCameras = 10;
  constexpr Duration kTick = 10ms;
  struct Twin {
    std::size_t joins_at_tick;
    std::size_t lag_ticks;
    CongestionController controller;
    double idle_sent = 0;
  };
  std::array<Twin, 2> twins{{{0, 6}, {530, 8}}};
  std::vector<Duration> queues(10);
  constexpr std::size_t kSettledTick = 2000;
  constexpr std::size_t kTicks = 20'000;
  for (std::size_t tick = 0; tick < kTicks; ++tick) {
    double load = 0;
    for (Twin& twin : twins) {
      if (tick < twin.joins_at_tick) continue;
      const Duration heard = queues[queues.size() - twin.lag_ticks];
      twin.controller.update(MonoTime(1h) + kTick * static_cast<int>(tick),
                             heard > kFullQueue ? queue_of(heard) : kCalm, {2, kIdleCameras},
                             kTick * static_cast<int>(twin.lag_ticks));
      const double idle = std::min(twin.controller.idle_allowance(), kIdleCameras);
      load += 2 + idle;
      if (tick < kSettledTick) continue;
      twin.idle_sent += idle;
      ASSERT_NE(twin.controller.state(), kLean) << tick;
    }
    queues.push_back(std::max(0ns, queues.back() + scaled(kTick, load / kCapacityCameras - 1)));
    ASSERT_TRUE(tick < kSettledTick || queues.back() < 3 * kFullQueue) << tick;
  }
  EXPECT_NEAR(twins[0].idle_sent / twins[1].idle_sent, 1, 0.1);
  EXPECT_GT(twins[1].idle_sent, 0);
}

}  // namespace
}  // namespace framelock
