#include "venue/pressure.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

constexpr double kIdleCameras = 10;

class Pressing : public testing::Test {
 protected:
  /// The first `paths` of four have this loss, and a queue that grows by `growth` at each 20 ms.
  void run_for(Duration span, Path paths = 0, Duration growth = {}, double loss = 0) {
    for (const MonoTime end = now + span; now < end; now += 20ms) {
      for (Path path = 1; path <= 4; ++path)
        loads[path] = path <= paths ? PathLoad{true, loads[path].queue + growth, loss} : PathLoad{true};
      pressure.update(now, loads, kIdleCameras, 60ms);
    }
  }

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
  run_for(3s);
  EXPECT_FALSE(pressure.is_lean());
  EXPECT_EQ(pressure.idle_allowance(), 0);
  run_for(3s);
  EXPECT_TRUE(pressure.is_relaxed());
}

TEST_F(Pressing, CamerasReturnByDoublingUntilARelapseAndThenOneByOne) {
  run_for(80ms, 4, 8ms);
  run_for(2800ms);
  EXPECT_EQ(pressure.idle_allowance(), 8);
  run_for(80ms, 4, 8ms);
  EXPECT_EQ(pressure.idle_allowance(), 4);
  run_for(2400ms);
  EXPECT_EQ(pressure.idle_allowance(), 6);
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
