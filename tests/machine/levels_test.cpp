// An output with two levels, and takes that are booked with `not_before`.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "machine/fixture.h"
#include "schedule/view.h"

namespace framelock {
namespace {

/// 0 names no camera.
Sources both(int first, int second) {
  return {first == 0 ? kNotNamed : camera(first), second == 0 ? kNotNamed : camera(second)};
}
Take split(int first, int second) { return {{{kOut1, both(first, second)}}}; }
Take booked(int first, int second, FrameNumber frame) {
  return {split(first, second).changes, frame, frame, true};
}

struct SplitScreen : Machine {
  SplitScreen() { adopt({{kOut1, both(1, 2)}, {kOut3, {camera(3)}}}, kStart - 100); }

  const Sources& shown(FrameNumber frame) const {
    return cut_in_force(state.outputs.at(kOut1).cuts, frame)->second.cameras;
  }
  Sources previewed() const { return view_of(state, tick).outputs.at(kOut1).preview; }
};

struct Levels : testing::Test, SplitScreen {};

TEST_F(Levels, ATakeOfOneLeavesAnotherOperatorsTakeOfTheOther) {
  const FrameNumber cold = press("anna", split(8, 0)).frame;
  EXPECT_EQ(press("ben", split(0, 3)).frame, tick);
  EXPECT_EQ(shown(tick), both(1, 3));
  EXPECT_EQ(shown(cold), both(8, 3));
}

TEST_F(Levels, ABookingOfOneFollowsWhatIsTakenAndCancelledOnTheOther) {
  press("anna", booked(0, 9, tick + 1000));
  press("ben", split(3, 0));
  EXPECT_EQ(shown(tick + 1000), both(3, 9));
  const CommandId between = press("ben", booked(7, 6, tick + 500)).key.id;
  EXPECT_EQ(shown(tick + 1000), both(7, 9));
  press("ben", Cancel{between});
  tick += 900;
  press("ben", Lock{kOut3});  // By now the take of camera 3 is the oldest cut that the state has.
  EXPECT_EQ(shown(kStart + 1000), both(3, 9));
}

TEST_F(Levels, ACancelNeedsOnlyTheSourcesThatTheBookingReplacesToBeWarm) {
  const CommandId booking = press("anna", booked(0, 3, tick + 2)).key.id;
  press("ben", booked(3, 0, tick + 4));
  EXPECT_EQ(press("anna", Cancel{booking}).reason, Reason::kTooLate);
  JudgedCommand cancel = judged("anna", Cancel{booking});
  cancel.carried = {camera(2)};
  EXPECT_EQ(apply(cancel).result, Result::kAck);
  EXPECT_EQ(shown(tick + 4), both(3, 2));
}

TEST_F(Levels, APreviewOfOneLeavesThePreviewOfTheOther) {
  press("anna", Preview{split(8, 0).changes});
  EXPECT_EQ(previewed(), both(8, 0));
  press("ben", Preview{split(0, 9).changes});
  press("anna", Preview{split(7, 0).changes});
  tick += 500;
  EXPECT_EQ(previewed(), both(7, 9));
  EXPECT_EQ(press("carl", split(7, 9)).frame, tick);
  JudgedCommand clear = judged("anna", Preview{{{kOut1, {}}}});
  clear.command.only_own = true;
  apply(clear);
  EXPECT_EQ(previewed(), both(0, 9));
  press("anna", Preview{split(7, 0).changes});
  press("anna", Preview{{{kOut1, {}}}});
  EXPECT_TRUE(previewed().empty());
}

RC_GTEST_PROP(EachLevel, ShowsTheLastTakeThatNamedIt, ()) {
  const auto draw = [](int low, int high) { return *rc::gen::resize(100, rc::gen::inRange(low, high + 1)); };
  SplitScreen machine;
  std::map<FrameNumber, std::pair<CommandId, Sources>> promised{{0, {{}, both(1, 2)}}};
  const auto require_as_promised = [&](FrameNumber frame) {
    Sources expected(2);
    for (auto cut = promised.begin(); cut != promised.upper_bound(frame); ++cut) {
      for (const int level : {0, 1}) {
        if (cut->second.second[level] != kNotNamed) expected[level] = cut->second.second[level];
      }
    }
    RC_ASSERT(machine.shown(frame) == expected);
  };
  for (int steps = draw(0, 80); steps > 0; --steps) {
    const int kind = draw(0, 3);
    const int levels = draw(1, 3);
    Take take =
        booked(levels == 2 ? 0 : draw(1, 9), levels == 1 ? 0 : draw(1, 9), machine.tick + draw(0, 400));
    if (kind == 0) take = {take.changes};
    if (kind < 3) {
      const Answer answer = machine.press(*rc::gen::element<std::string>("anna", "ben"), take);
      if (answer.result == Result::kAck) promised[answer.frame] = {answer.key.id, take.changes.at(kOut1)};
    } else if (const auto next = promised.lower_bound(take.not_before); next != promised.end()) {
      if (machine.press("carl", Cancel{next->second.first}).result == Result::kAck) promised.erase(next);
    }
    for (int pause = draw(0, 30); pause > 0; --pause) require_as_promised(machine.tick++);
    require_as_promised(kForever);
  }
}

struct DistantTake : testing::Test, Machine {
  Answer book(const std::string& sender, FrameNumber not_before) {
    JudgedCommand command = judged(sender, Take{take(kOut1, 9).changes, not_before});
    command.command.distant = true;
    return apply(command);
  }
};

TEST_F(DistantTake, DoesNotHoldUpItsSenderAndCanBeCancelled) {
  const Answer booking = book("anna", tick + 180'000);
  EXPECT_EQ(booking.frame, tick + 180'000);
  EXPECT_EQ(press("anna", take(kOut1, 2)).frame, tick);
  EXPECT_EQ(press("ben", Cancel{booking.key.id}).result, Result::kAck);
  EXPECT_EQ(on_air(kOut1, kForever), camera(2));
}

TEST_F(DistantTake, CountsAgainstTheBookingsAndLeavesLiveTakesAllTheirRoom) {
  for (std::size_t count = 0; count < kMaxBookings; ++count)
    ASSERT_EQ(book("anna", tick + 180'000).result, Result::kAck);
  EXPECT_EQ(book("anna", tick + 180'000).reason, Reason::kTooManyBookings);
  std::size_t live = 0;
  for (; press("ben", take(kOut2, 2)).result == Result::kAck; ++live) tick += live % 100 == 0 ? 1 : 0;
  EXPECT_EQ(live + state.outputs.size(), kMaxCuts);
}

TEST(Limits, AreTheSameTimesAtAnyRate) {
  Machine machine;
  machine.state.rate = Rate{100};
  EXPECT_EQ(machine.press("anna", exact(kOut1, 2, kStart + 100 * 3600 * 48)).result, Result::kAck);
  machine.press("anna", preview(kOut1, 8));
  machine.press("ben", preview(kOut1, 9));
  JudgedCommand early = machine.judged("anna", Lock{kOut1, false});
  early.command.pressed = kStart + 100;
  EXPECT_EQ(machine.apply(early).result, Result::kAck);
  machine.tick += 130;
  const JudgedCommand command = machine.judged("anna", take(kOut1, 8));
  const Answer first = machine.apply(command);
  EXPECT_EQ(first.frame, machine.tick);
  machine.tick += 2900;
  EXPECT_EQ(machine.apply(command), first);
}

}  // namespace
}  // namespace framelock
