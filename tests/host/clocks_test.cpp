#include <gtest/gtest.h>

#include "io/arrival_clock.h"
#include "io/crystal_clock.h"
#include "io/recent_peak.h"

namespace framelock {
namespace {

constexpr Duration kUptime = 5h;
constexpr Duration kWallAhead = 1'799'100'000s;

TEST(ArrivalClock, AStepOfTheWallClockDuringAPauseAgesNoPacket) {
  for (const Duration step : std::initializer_list<Duration>{0s, 30ms, 1s, 37s, -30ms, -1s, -24h}) {
    ArrivalClock clock;
    clock.note_empty({kUptime, kWallAhead});
    const ArrivalClock::Reading now{kUptime + 25ms, kWallAhead + step};
    EXPECT_EQ(clock.age(kUptime + 5ms + kWallAhead, now), 20ms) << "before a step of " << to_ms(step);
    EXPECT_EQ(clock.age(kUptime + 15ms + kWallAhead + step, now), 10ms) << "after a step of " << to_ms(step);
  }
}

TEST(ArrivalClock, NoPacketIsOlderThanItsSocketsLastEmptyMoment) {
  ArrivalClock clock;
  clock.note_empty({kUptime, kWallAhead});
  EXPECT_EQ(clock.age(kUptime + kWallAhead - 1h, {kUptime + 25ms, kWallAhead + 1h}), 25ms);
}

TEST(ArrivalClock, ASlewAgesNoPacket) {
  ArrivalClock clock;
  clock.note_empty({kUptime, kWallAhead, 1h});
  EXPECT_EQ(clock.age(kUptime + 13ms + kWallAhead, {kUptime + 26ms, kWallAhead, 1h + 24ms}), 12ms);
}

TEST(SleepScale, ShortensSleepsOnlyWhileTheKernelsTimersRunSlow) {
  SleepScale scale;
  scale.note(kUptime, kUptime);
  scale.note(kUptime + 120ms, kUptime + 110ms);
  EXPECT_NEAR(to_ms(scale.timeout(24ms)), 22, 1e-3);
  scale.note(kUptime + 240ms, kUptime + 240ms);
  EXPECT_EQ(scale.timeout(24ms), 24ms);
}

TEST(RecentPeak, StandsForAMinuteHoweverOftenItIsReadAndThenGoes) {
  for (Duration phase = 0s; phase < 2min; phase += 7s) {
    const MonoTime start(kUptime + phase);
    RecentPeak lag;
    lag.note(start, 40ms);
    for (Duration since = 0s; since <= 1min; since += 1s) {
      lag.note(start + since, 1ms);
      ASSERT_EQ(lag.peak(start + since), 40ms);
    }
    lag.note(start + 2min, 1ms);
    EXPECT_EQ(lag.peak(start + 2min), 1ms);
  }
}

}  // namespace
}  // namespace framelock
