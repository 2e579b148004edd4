#include "venue/pressure.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

constexpr double kIdleCameras = 10;

class Pressing : public testing::Test {
 protected:
  /// The first `paths` have this loss, and a queue that grows by `growth` at each 20 ms.
  void run_for(Duration span, Path paths = 0, Duration growth = {}, double loss = 0) {
    for (const MonoTime end = now + span; now < end; now += 20ms) {
      for (Path path = 1; path <= paths_in_use; ++path)
        loads[path] = path <= paths ? PathLoad{true, loads[path].queue + growth, loss} : PathLoad{true};
      pressure.update(now, loads, demand, 60ms);
    }
  }

  Path paths_in_use = 4;
  Pressure::Demand demand{.on_air = 2, .idle = kIdleCameras};
  Pressure pressure;
  Pressure::Loads loads{};
  MonoTime now{1h};
};

TEST_F(Pressing, IdleCamerasGoFirstThenProtectionAndTheyReturnInReverse) {
  run_for(80ms, 4, 8ms);
  EXPECT_EQ(pressure.idle_allowance(), 0);
  EXPECT_FALSE(pressure.is_lean());
  run_for(400ms, 4, 8ms);
  EXPECT_TRUE(pressure.is_lean());
  run_for(800ms);
  EXPECT_FALSE(pressure.is_lean());
  EXPECT_EQ(pressure.idle_allowance(), 0);
  run_for(1500ms);
  EXPECT_GE(pressure.idle_allowance(), kIdleCameras);
  run_for(1500ms);
  EXPECT_TRUE(pressure.is_relaxed());
}

TEST_F(Pressing, WithLittleToShedProtectionGoesAsSoonAsTheQueueHasDoubled) {
  demand = {.on_air = 4, .idle = 1};
  run_for(100ms, 4, 8ms);
  EXPECT_EQ(pressure.idle_allowance(), 0);
  EXPECT_FALSE(pressure.is_lean());
  run_for(20ms, 4, 8ms);
  EXPECT_TRUE(pressure.is_lean());
}

TEST_F(Pressing, AQueueThatGrowsQuicklyIsNotTakenForAStep) {
  run_for(20ms, 4, 7ms);
  run_for(20ms, 4, 12ms);
  run_for(20ms, 4, 4ms);
  EXPECT_EQ(pressure.idle_allowance(), 0);
}

TEST_F(Pressing, AQueueThatReturnsShedsEveryIdleCameraAgain) {
  run_for(80ms, 4, 8ms);
  run_for(1400ms);
  ASSERT_GT(pressure.idle_allowance(), 2);
  run_for(80ms, 4, 8ms);
  EXPECT_EQ(pressure.idle_allowance(), 0);
  EXPECT_FALSE(pressure.is_lean());
}

TEST_F(Pressing, AfterABriefTroubleEachStepAddsHalfToTheLoad) {
  run_for(80ms, 4, 8ms);
  run_for(560ms);
  for (const double allowance : {0, 1, 3, 6, 10}) {
    EXPECT_EQ(pressure.idle_allowance(), allowance);
    run_for(260ms);
  }
}

TEST_F(Pressing, LateNewsOfWhatAQueueDroppedDoesNotSlowTheReturn) {
  run_for(80ms, 4, 8ms);
  run_for(20ms);
  run_for(400ms, 4, 0ms, 0.5);
  run_for(900ms);
  EXPECT_EQ(pressure.idle_allowance(), 6);
}

TEST_F(Pressing, AfterALongOneCamerasWaitAndReturnOneByOne) {
  run_for(4s, 4, 0ms, 0.3);
  run_for(1800ms);
  for (const double allowance : {0, 1, 2, 3}) {
    EXPECT_EQ(pressure.idle_allowance(), allowance);
    run_for(500ms);
  }
}

TEST_F(Pressing, ASecondBriefTroubleIsNotALongOne) {
  run_for(1500ms, 4, 1ms);
  run_for(2500ms);
  ASSERT_FALSE(pressure.is_relaxed());
  run_for(80ms, 4, 8ms);
  run_for(1600ms);
  EXPECT_GE(pressure.idle_allowance(), kIdleCameras);
}

TEST_F(Pressing, WithNothingOnAirFiveCamerasAreBackInThreeSteps) {
  demand = {.idle = 5};
  run_for(300ms, 4, 0ms, 0.5);
  ASSERT_EQ(pressure.idle_allowance(), 0);
  run_for(1200ms);
  EXPECT_GE(pressure.idle_allowance(), 5);
}

TEST_F(Pressing, OneBadPathOfTwoStaysInUseAndNothingIsShed) {
  paths_in_use = 2;
  run_for(5s, 1, 1ms, 0.8);
  EXPECT_TRUE(pressure.is_relaxed());
  EXPECT_FALSE(pressure.is_queueing());
  EXPECT_EQ(pressure.covered_path(), 1);
  run_for(20ms, 2, 0ms, 0.8);
  EXPECT_EQ(pressure.idle_allowance(), 0);
}

TEST_F(Pressing, OfTwoBadPathsInFourOneIsRestedAndNothingIsShed) {
  run_for(10s, 2, 0ms, 0.8);
  EXPECT_EQ(pressure.rested_path(), 1);
  EXPECT_EQ(pressure.covered_path(), 2);
  EXPECT_GT(pressure.idle_allowance(), kIdleCameras);
}

TEST_F(Pressing, LossWithoutAQueueNeverCostsProtection) {
  run_for(10s, 4, 0ms, 0.3);
  EXPECT_EQ(pressure.idle_allowance(), 0);
  EXPECT_FALSE(pressure.is_lean());
}

TEST_F(Pressing, AStepIsALongerRouteAndAQueueOnTopOfItIsStillSeen) {
  run_for(20ms, 4, 60ms);
  run_for(1s, 4);
  EXPECT_TRUE(pressure.is_relaxed());
  run_for(40ms, 4, 8ms);
  EXPECT_EQ(pressure.idle_allowance(), 0);
}

TEST_F(Pressing, OneFullPathIsRestedForAWhileAndNothingIsShed) {
  run_for(200ms, 1, 8ms);
  EXPECT_EQ(pressure.rested_path(), 1);
  EXPECT_GT(pressure.idle_allowance(), kIdleCameras);
  run_for(3s);
  EXPECT_TRUE(pressure.is_relaxed());
}

}  // namespace
}  // namespace framelock
