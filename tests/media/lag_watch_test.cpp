#include "media/lag_watch.h"

#include <gtest/gtest.h>

#include "media/admission.h"

namespace framelock {
namespace {

class WatchingLag : public testing::Test {
 protected:
  /// Shows it a lag that changes by `growth` each millisecond. Returns whether it ever seemed overloaded.
  bool run_for(Duration span, Duration lag, Duration growth = {}) {
    bool was_overloaded = false;
    for (const MonoTime end = now + span; now < end; now += 1ms, lag += growth) {
      watch.update(now, lag);
      was_overloaded |= watch.queue().age >= kLastingQueue;
    }
    return was_overloaded;
  }

  LagWatch watch;
  MonoTime now{1h};
};

TEST_F(WatchingLag, ALagThatLastsIsAnOverloadUntilItHasGone) {
  EXPECT_FALSE(run_for(140ms, 0ms, 100us));
  EXPECT_TRUE(run_for(100ms, 14ms));
  EXPECT_FALSE(run_for(1s, 2ms));
}

TEST_F(WatchingLag, CatchingUpAfterAStopIsNotHoweverLongItTakes) {
  EXPECT_FALSE(run_for(20ms, 0ms, 200us));
  EXPECT_FALSE(run_for(1s, 100ms, -100us));
}

TEST_F(WatchingLag, AWorkerThatGainsNothingAfterAStopIsOverloaded) {
  run_for(20ms, 0ms);
  EXPECT_TRUE(run_for(200ms, 100ms));
}

TEST_F(WatchingLag, AWorkerThatKeepsWaitingLongForACoreIsOverloaded) {
  run_for(20ms, 0ms);
  bool was_overloaded = false;
  for (int turn = 1; turn <= 8; ++turn, now += 27ms) was_overloaded |= run_for(3ms, turn * 25ms, -1ms);
  EXPECT_TRUE(was_overloaded);
}

TEST_F(WatchingLag, ItsGrowthSaysHowMuchDoesNotFit) {
  run_for(200ms, 0ms, 200us);
  EXPECT_NEAR(watch.queue().shortfall, 0.2, 0.01);
}

TEST_F(WatchingLag, TwoStopsInARowAreNoOverloadWhileItGainsBetweenThem) {
  run_for(20ms, 0ms);
  now += 50ms;
  EXPECT_FALSE(run_for(50ms, 50ms, -500us));
  now += 60ms;
  EXPECT_FALSE(run_for(170ms, 85ms, -500us));
}

TEST_F(WatchingLag, StopsThatItNeverMakesUpForAreAnOverload) {
  bool was_overloaded = false;
  for (int stop = 1; stop <= 4; ++stop, now += 100ms)
    was_overloaded |= run_for(150ms, 50ms + stop * 55ms, -300us);
  EXPECT_TRUE(was_overloaded);
}

TEST(WatchingOverflows, OnlyThoseThatHappenWhileItWatchesCount) {
  OverflowWatch watch;
  std::uint64_t count = 500;
  const auto is_overflowing_at = [&](Duration time) {
    return watch.is_overflowing(MonoTime{1h} + time, [&] { return count; });
  };
  EXPECT_FALSE(is_overflowing_at(0ms));
  EXPECT_FALSE(is_overflowing_at(20ms));
  ++count;
  EXPECT_TRUE(is_overflowing_at(40ms));
  EXPECT_TRUE(is_overflowing_at(80ms));
  EXPECT_FALSE(is_overflowing_at(120ms));
  ++count;
  EXPECT_FALSE(is_overflowing_at(5s));
}

}  // namespace
}  // namespace framelock
