#include "schedule/fallback.h"

#include <gtest/gtest.h>

#include "machine/fixture.h"
#include "schedule/actions.h"

namespace framelock {
namespace {

constexpr int kSpare = 9;

/// Output 1 is a split screen of cameras 1 and 2. The spare camera is carried.
struct Fallbacks : testing::Test, Machine {
  Fallbacks() { adopt({{kOut1, {camera(1), camera(2)}}, {kOut3, {camera(3)}}}, kStart - 100); }

  static Take left(int number) { return {{{kOut1, only(0, camera(number), 2)}}}; }
  static Take right(int number) { return {{{kOut1, only(1, camera(number), 2)}}}; }
  static Take booked(Take take, FrameNumber frame) { return {std::move(take.changes), frame, frame, true}; }

  Answer fall_back(Take take, FrameNumber replaces) {
    JudgedCommand command = judged("a/r1", std::move(take));
    command.command.replaces = replaces;
    command.carried = {camera(kSpare)};
    return apply(command);
  }
  const Switch& cut_at(FrameNumber frame) const {
    return cut_in_force(state.outputs.at(kOut1).cuts, frame)->second;
  }
};

TEST_F(Fallbacks, HoldASoundOnlyWhileItsLayerStandsOnThem) {
  const Id mix = id_of("v1/mix");
  adopt({{kOut1, {camera(1), camera(2), kFollow}}}, kStart - 100);
  const FrameNumber booking = tick + 100;
  press("anna", booked(right(5), booking));
  const FrameNumber fallen = fall_back({{{kOut1, {kNotNamed, camera(kSpare), mix}}}}, 0).frame;
  EXPECT_EQ(fallen, tick);
  EXPECT_EQ(cut_at(fallen).cameras[2], mix);
  EXPECT_EQ(cut_at(press("anna", left(4)).frame).cameras[2], mix);
  EXPECT_EQ(cut_at(booking).cameras, (Sources{camera(4), camera(5), kFollow}));

  press("anna", Take{{{kOut1, only(2, mix, 3)}}});
  EXPECT_EQ(cut_at(booking).cameras[2], mix) << "an operator's breakaway stays";
}

TEST_F(Fallbacks, HoldASoundUnderAShuffleWhichOutlastsThem) {
  const Id mix = id_of("v1/mix");
  const Id shuffle = id_of("world/spanish");
  adopt({{kOut1, {camera(1), camera(2), kFollow}}}, kStart - 100);
  for (const bool mix_dies : {false, true}) {
    const FrameNumber taken = press("anna", Take{{{kOut1, {camera(1), camera(2), shuffle}}}}).frame;
    tick = taken + 10;
    const FrameNumber booking = tick + 100;
    press("anna", booked(right(5), booking));
    fall_back({{{kOut1, {kNotNamed, camera(kSpare), mix}}}}, taken);
    FrameNumber last = press("anna", left(4)).frame;
    EXPECT_EQ(held_sound(cut_at(last), 2), mix);
    tick = last + 10;
    if (mix_dies) last = fall_back({{{kOut1, only(2, kFollow, 3)}}}, last).frame;
    carry_forward(state.outputs.at(kOut1), taken);
    EXPECT_EQ(is_held(cut_at(last), 2), !mix_dies);
    EXPECT_FALSE(is_on_spare(cut_at(last), 2));
    for (FrameNumber frame = taken; frame <= booking; ++frame) ASSERT_EQ(cut_at(frame).cameras[2], shuffle);
    EXPECT_EQ(cut_at(booking).under, Sources{});
    tick = booking + 10;
  }
}

TEST_F(Fallbacks, HoldASoundForItsOwnLayerThoughBothHaveLostOneCamera) {
  const Id mix = id_of("v1/mix");
  adopt({{kOut1, {camera(1), camera(2), kFollow}}}, kStart - 100);
  const Take first{{{kOut1, {camera(kSpare), kNotNamed, kNotNamed}}}};
  const Take second{{{kOut1, {kNotNamed, camera(kSpare), mix}}}};
  for (const auto& [one, other] : {std::pair(first, second), {second, first}}) {
    const FrameNumber taken = press("anna", Take{{{kOut1, {camera(1), camera(1), kFollow}}}}).frame;
    tick = taken + 10;
    const FrameNumber fallen = fall_back(one, taken).frame;
    tick = fallen + 10;
    ASSERT_EQ(cut_at(fall_back(other, fallen).frame).cameras, (Sources{camera(kSpare), camera(kSpare), mix}));
    EXPECT_EQ(cut_at(press("anna", left(4)).frame).cameras[2], mix);
    EXPECT_EQ(cut_at(press("anna", right(5)).frame).cameras[2], kFollow);
  }
}

TEST_F(Fallbacks, ChangeOnlyTheDeadLayerEvenUnderALock) {
  press("anna", Lock{kOut1});
  EXPECT_EQ(fall_back(right(kSpare), 0).frame, tick);
  EXPECT_EQ(cut_at(tick).cameras, (Sources{camera(1), camera(kSpare)}));
  EXPECT_TRUE(cut_at(tick).fallback);
  EXPECT_EQ(stands_in_for(cut_at(tick), 0), kNotNamed);
  EXPECT_EQ(stands_in_for(cut_at(tick), 1), camera(2));
  EXPECT_EQ(state.outputs.at(kOut1).locked_by, "anna");
}

TEST_F(Fallbacks, FromBothReplicasMakeOneCut) {
  EXPECT_EQ(fall_back(left(kSpare), 0).result, Result::kAck);
  EXPECT_EQ(fall_back(left(kSpare), 0).reason, Reason::kSuperseded);
  EXPECT_EQ(state.outputs.at(kOut1).cuts.size(), 2U);
}

TEST_F(Fallbacks, AreVoidWhileAnOperatorsColdTakeIsOnItsWay) {
  ASSERT_GT(press("anna", left(5)).frame, tick);
  EXPECT_EQ(fall_back(left(kSpare), 0).reason, Reason::kSuperseded);
}

TEST_F(Fallbacks, GiveWayToATakeThatLandsFirst) {
  const FrameNumber cold = fall_back(left(8), 0).frame;
  ASSERT_GT(cold, tick);
  EXPECT_EQ(press("anna", left(3)).frame, tick);
  EXPECT_EQ(on_air(kOut1, cold), camera(3));
}

TEST_F(Fallbacks, LeaveBookingsAlone) {
  press("anna", booked(right(5), tick + 100));
  press("anna", booked(left(1), tick + 200));
  EXPECT_EQ(fall_back(left(kSpare), 0).result, Result::kAck);
  EXPECT_EQ(cut_at(tick + 100).cameras, (Sources{camera(kSpare), camera(5)}));
  EXPECT_EQ(stands_in_for(cut_at(tick + 100), 0), camera(1));
  // It was booked before anyone knew that the camera would be dead.
  EXPECT_EQ(cut_at(tick + 200).cameras, (Sources{camera(1), camera(5)}));
  EXPECT_TRUE(cut_at(tick + 200).lost.empty());
}

TEST_F(Fallbacks, RememberTheFirstSourceThatWasLost) {
  const FrameNumber second = fall_back(left(8), fall_back(left(kSpare), 0).frame).frame;
  EXPECT_EQ(on_air(kOut1, second), camera(8));
  EXPECT_EQ(stands_in_for(cut_at(second), 0), camera(1));
}

TEST_F(Fallbacks, AreOverruledByTakingTheLostSourceBackAndEndedByAnyOther) {
  fall_back(left(kSpare), 0);
  EXPECT_TRUE(is_overruled(cut_at(press("anna", left(1)).frame), 0));
  EXPECT_TRUE(is_overruled(cut_at(press("anna", right(3)).frame), 0));
  EXPECT_TRUE(cut_at(press("anna", left(3)).frame).lost.empty());
}

}  // namespace
}  // namespace framelock
