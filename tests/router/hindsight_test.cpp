#include "router/hindsight.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

/// Ways of 57, 67, 77 and 87 ms. The least delay is 77.7 ms, and from 110 a frame takes all four.
class Looking : public testing::Test {
 protected:
  Looking() {
    for (Path path = 1; path <= 4; ++path) link.paths[path] = {true, 40ms + path * 10ms, 8ms};
  }

  /// Each path brought its last packet so long after the capture, or nothing if that is 0.
  double advice_ms(Duration delay, const std::vector<int>& last_ms, Arrival arrival = {}) {
    arrival.delay = delay;
    for (std::size_t at = 0; at < last_ms.size(); ++at) arrival.by_path.at(at + 1) = last_ms[at] * 1ms;
    arrival.after = std::max(arrival.after, std::ranges::max(arrival.by_path));
    for (int times = 0; times < 2; ++times) hindsight.follow(now += 1s, link);
    return to_ms(hindsight.advise(show, flow, arrival).value().clean);
  }

  static constexpr double kLeastMs = 77.667;
  static constexpr double kNear = 0.01;
  Show show;
  Flow flow{.mbps = 300};
  LinkHealth link{.up = true};
  MonoTime now;
  Hindsight hindsight;
};

TEST_F(Looking, AFrameThatTookTheSlowPathsAtItsEaseNeededOnlyTheLeastDelay) {
  EXPECT_NEAR(advice_ms(200ms, {70, 80, 90, 100}), kLeastMs, kNear);
}

TEST_F(Looking, TroubleOnOnePathCostsNothing) {
  EXPECT_NEAR(advice_ms(200ms, {70, 130, 90, 100}), kLeastMs, kNear);
  EXPECT_NEAR(advice_ms(200ms, {0, 80, 90, 100}), kLeastMs, kNear);
}

TEST_F(Looking, ACameraThatIsLateNeedsThatMuchMoreThoughParityHidIt) {
  EXPECT_NEAR(advice_ms(200ms, {80, 90, 100, 110}), kLeastMs + 8, kNear);
}

TEST_F(Looking, AFrameHadEnoughBeforeItsSlowestPathWasDone) {
  EXPECT_NEAR(advice_ms(200ms, {110, 120, 130, 140}), 130 + 4, kNear);
}

TEST_F(Looking, TroubleForAHurriedFrameMayStrikeThePathsThatALongerDelayAdds) {
  // It was sent over 10 ms, and was 40 late.
  EXPECT_NEAR(advice_ms(85ms, {107, 117}), 15 + 77 + 40 + 4, kNear);
}

TEST_F(Looking, TroubleThatTheProbesHaveSeenIsNotCountedTwice) {
  for (Path path = 2; path <= 4; ++path) link.paths[path] = {true, 50ms, 170ms};
  EXPECT_LT(advice_ms(85ms, {}, {.after = 145ms}), 170);
}

TEST_F(Looking, TroubleOnAShareThatLeftEarlyCountsAsIfItHadLeftLast) {
  EXPECT_NEAR(advice_ms(200ms, {80, 90, 80, 90}, {.transit_by = {0ms, 78ms, 88ms, 75ms, 85ms}}), 15 + 78 + 4,
              kNear);
}

TEST_F(Looking, APathThatTheAdvisedDelayWouldLeaveOutAddsNothingToIt) {
  link.paths[4].delay = 400ms;
  EXPECT_NEAR(advice_ms(85ms, {107, 117}), 15 + 67 + 40 + 4, kNear);
}

TEST_F(Looking, AFrameThatOnlyTheSlowPathsBroughtNeedsTheDelayThatTakesThem) {
  EXPECT_NEAR(advice_ms(200ms, {0, 0, 90, 100}), 110 + 2.5, kNear);
}

TEST_F(Looking, ALostFrameNeedsARoundTripOnThePathThatWasLeft) {
  EXPECT_NEAR(advice_ms(200ms, {0, 0, 0, 100}, {.after = 110ms, .fate = Arrival::Fate::kLost}),
              110 + 2 * 87 + 15 + 20 + 4, kNear);
}

TEST_F(Looking, TheNoiseOfTheProbesIsLeftOutButANewRouteIsNot) {
  for (int times = 0; times < 3; ++times) advice_ms(200ms, {70, 80, 90, 100});
  link.paths[2].jitter = 10ms;
  hindsight.follow(now += 50ms, link);
  const Arrival calm{.delay = 200ms, .after = 100ms};
  EXPECT_NEAR(to_ms(hindsight.advise(show, flow, calm)->needed), kLeastMs, 0.1);
  link.paths[2].delay += 5ms;
  hindsight.follow(now += 50ms, link);
  EXPECT_NEAR(to_ms(hindsight.advise(show, flow, calm)->needed), kLeastMs + 6.75, kNear);
}

}  // namespace
}  // namespace framelock
