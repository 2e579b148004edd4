// What a forced file has swept away stays away.
#include <gtest/gtest.h>

#include "machine/fixture.h"

namespace framelock {
namespace {

constexpr FrameNumber kBooked = kStart + 9000;
const Changes kAll{{kOut1, {camera(1)}}, {kOut2, {camera(2)}}, {kOut3, {camera(3)}}};

struct FinalSweep : testing::Test, Machine {
  void adopt_file(const std::map<Id, Id>& leaders, const Changes& outputs = kAll) {
    Adopt next = adopt_of(outputs, tick, state.adoption.version + 1);
    next.leaders = leaders;
    apply_slot(state, ++tick, 0, {.adopt = next});
  }
  void review(std::set<Misfit> misfits = {}, FrameNumber cold = 0, bool has_more = false) {
    apply_slot(state, ++tick, 0,
               {.review = Review{state.adoption.version, cold, std::move(misfits), {}, has_more}});
  }
  /// The second output follows the first, which is booked with the third.
  void book_salvo(int first = 7, int third = 8) {
    adopt_file({{kOut2, kOut1}});
    review();
    ASSERT_EQ(
        press("anna", Take{{{kOut1, {camera(first)}}, {kOut3, {camera(third)}}}, kBooked, kBooked, true})
            .result,
        Result::kAck);
    ASSERT_EQ(booked(), 3);
  }
  std::ptrdiff_t booked() const {
    return std::ranges::count_if(state.outputs,
                                 [](const auto& each) { return each.second.cuts.contains(kBooked); });
  }

  const Misfit third_loses_its_camera{kOut3, 0, camera(8), camera(3)};
};

TEST_F(FinalSweep, CallsOffTheCopyOfAFollowerThatTheSameFileParts) {
  book_salvo();
  adopt_file({});
  review({third_loses_its_camera});
  EXPECT_EQ(booked(), 0);
}

TEST_F(FinalSweep, CallsItOffIfTheFileRemovesAnOutputOfTheSalvo) {
  book_salvo();
  adopt_file({}, {{kOut1, {camera(1)}}, {kOut2, {camera(2)}}});
  EXPECT_EQ(booked(), 0);
}

TEST_F(FinalSweep, CallsItOffIfAnotherFileOrALongListComesFirst) {
  book_salvo();
  adopt_file({});
  adopt_file({});
  review({}, 0, true);
  review({third_loses_its_camera});
  EXPECT_EQ(booked(), 0);
}

TEST_F(FinalSweep, CallsOffAllOfASalvoWhoseLeaderTheSameFileMakesTheFollower) {
  book_salvo(8, 7);
  adopt_file({{kOut1, kOut2}});
  review({{kOut1, 0, camera(8), camera(1)}, {kOut2, 0, camera(8), camera(2)}});
  EXPECT_EQ(booked(), 0);
}

TEST_F(FinalSweep, LeavesACopyThatAnEarlierFileMadeTheFollowersOwn) {
  book_salvo();
  adopt_file({});
  review();
  adopt_file({});
  review({third_loses_its_camera});
  EXPECT_EQ(booked(), 1);
  EXPECT_EQ(on_air(kOut2, kBooked), camera(7));
}

TEST_F(FinalSweep, LeavesASalvoOfWhichOnlyTheCopyNoLongerFits) {
  book_salvo();
  adopt_file({});
  review({{kOut2, 0, camera(7), camera(2)}});
  EXPECT_EQ(booked(), 2);
  EXPECT_EQ(on_air(kOut2, kBooked), camera(2));
}

TEST_F(FinalSweep, LetsNoCancelLeaveAnOutputOnARemovedCamera) {
  const FrameNumber cold = tick + 100;
  const ScheduleState before = state;
  for (const FrameNumber frame : {cold - 1, cold, cold + 1}) {
    state = before;
    tick = kStart;
    ASSERT_EQ(press("anna", exact(kOut3, 7, frame)).result, Result::kAck);
    adopt_file({});
    review({{kOut3, 0, camera(3), camera(1)}}, cold);
    EXPECT_EQ(press("anna", CancelAt{frame}).reason, frame <= cold ? Reason::kTooLate : Reason::kNone);
    EXPECT_EQ(on_air(kOut3, cold + 5), camera(frame <= cold ? 7 : 1));
  }
}

TEST_F(FinalSweep, ThatCutsNothingHoldsUpNoTakeAndNoCancelOfAnotherOutputOrAfterAStart) {
  const FrameNumber frame = tick + 90;
  press("anna", exact(kOut3, 7, frame));
  press("anna", exact(kOut1, 7, frame));
  adopt_file({});
  review({{kOut3, 0, camera(3), camera(1)}}, kBooked + 1);
  EXPECT_LT(press("anna", take(kOut3, 9)).frame, frame);
  EXPECT_EQ(press("anna", CancelAt{frame, kOut1}).result, Result::kAck);
  apply_cold_start(state, ++tick);
  tick += 2;
  EXPECT_EQ(press("anna", CancelAt{frame, kOut3}).result, Result::kAck);
}

}  // namespace
}  // namespace framelock
