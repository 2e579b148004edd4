#include <gmock/gmock.h>

#include "venue/backlog_gate.h"
#include "venue/backlog_pacer.h"

namespace framelock {
namespace {

const Rate kRate = *Rate::parse("50");
constexpr FrameNumber kFrame = 1000;
const MonoTime kStart = MonoTime{} + 1h;

SendOrder order_of(Priority priority, Id production = Id{1}) {
  return {.subscription = {Id{7}, 0, kForever, priority, 900ms, production}, .route = {.quickest = 50ms}};
}

/// How long after the request each of one worker's frames leaves.
std::vector<Duration> departures(BacklogPacer& pacer, int frames, int worker = 0, int workers = 1) {
  std::vector<Duration> times;
  MonoTime now = kStart;
  for (FrameNumber frame = worker; frame < frames; frame += workers) {
    const auto turn = [&] { return pacer.turn_of(kRate, workers, order_of(Priority::kBacklog), frame, now); };
    now = turn().start;
    times.push_back(turn().start - kStart);
  }
  return times;
}

TEST(BacklogPacer, SprintsAndThenGainsSlowlyOnRealTime) {
  BacklogPacer pacer;
  EXPECT_THAT(departures(pacer, 11),
              testing::ElementsAre(0ms, 5ms, 10ms, 15ms, 20ms, 25ms, 30ms, 35ms, 40ms, 56ms, 72ms));
}

TEST(BacklogPacer, KeepsThatPaceWhenWorkersShareTheFrames) {
  BacklogPacer pacer;
  EXPECT_THAT(departures(pacer, 11, 1, 3), testing::ElementsAre(5ms, 20ms, 35ms, 72ms));
}

TEST(BacklogPacer, GivesNoSecondSprintWhenTheCameraGoesOnAir) {
  BacklogPacer pacer;
  departures(pacer, 10);
  EXPECT_EQ(pacer.turn_of(kRate, 1, order_of(Priority::kOnAir), 10, kStart + 60ms).start, kStart + 72ms);
}

TEST(BacklogPacer, GivesNoTurnsToFramesThatHaveGoneAlready) {
  BacklogPacer pacer;
  departures(pacer, 2);
  EXPECT_EQ(pacer.turn_of(kRate, 1, order_of(Priority::kBacklog), 20, kStart + 5ms).start, kStart + 5ms);
}

TEST(BacklogPacer, PassesOverNoFrameThatIsWaiting) {
  BacklogPacer pacer;
  for (const FrameNumber frame : {0, 1, 2, 3, 7})
    EXPECT_EQ(pacer.turn_of(kRate, 1, order_of(Priority::kBacklog), frame, kStart).start,
              kStart + frame * 5ms);
}

TEST(BacklogPacer, KeepsOneProductionFromWaitingForAnother) {
  BacklogPacer pacer;
  departures(pacer, 10);
  EXPECT_EQ(pacer.turn_of(kRate, 1, order_of(Priority::kBacklog, Id{2}), 30, kStart + 60ms).start,
            kStart + 60ms);
}

TEST(BacklogPacer, HoldsAFrameOnAirOnlyWhileItIsOldAndHasTimeToSpare) {
  const SendOrder order = order_of(Priority::kOnAir);
  const ShowTime capture = kRate.capture(kFrame);
  EXPECT_FALSE(BacklogPacer::held_until(kRate, order, kFrame, capture + 60ms));
  EXPECT_EQ(BacklogPacer::held_until(kRate, order, kFrame, capture + 300ms), capture + 700ms);
  EXPECT_FALSE(BacklogPacer::held_until(kRate, order, kFrame, capture + 700ms));
}

TEST(BacklogGate, NeverStopsABacklogThatHasBegun) {
  BacklogGate gate;
  gate.update({Id{5}}, true);
  gate.update({Id{4}, Id{5}}, false);
  EXPECT_TRUE(gate.admits(Id{5}));
  EXPECT_FALSE(gate.admits(Id{4}));
}

TEST(BacklogGate, AdmitsAFewAtOnce) {
  BacklogGate gate;
  std::set<Id> wanted;
  for (std::uint32_t camera = 0; camera <= BacklogGate::kMostAtOnce; ++camera) wanted.insert(Id{camera});
  const Id last = *wanted.rbegin();
  gate.update(wanted, true);
  EXPECT_FALSE(gate.admits(last));
  wanted.erase(wanted.begin());
  gate.update(wanted, true);
  EXPECT_TRUE(gate.admits(last));
}

}  // namespace
}  // namespace framelock
