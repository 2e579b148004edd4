#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "machine/fixture.h"
#include "schedule/view.h"

namespace framelock {
namespace {

struct MachineTest : testing::Test, Machine {};

TEST_F(MachineTest, WarmCameraLandsAtOnceAndColdOneWhenItCanArrive) {
  EXPECT_EQ(press("anna", take(kOut1, 2)).frame, tick);
  EXPECT_EQ(press("anna", take(kOut3, 9)).frame, tick + kColdFrames);
}

TEST_F(MachineTest, PreviewWarmsACameraOnlyOnceItsFramesAreOnTheirWay) {
  press("anna", preview(kOut1, 9));
  tick += 5;
  EXPECT_EQ(press("anna", take(kOut2, 9)).frame, kStart + kColdFrames);
  tick += 50;
  EXPECT_EQ(press("anna", take(kOut1, 9)).frame, tick);
}

TEST_F(MachineTest, CameraThatHasJustLeftTheAirIsCold) {
  press("anna", take(kOut1, 2));
  tick += 2;
  EXPECT_EQ(press("anna", take(kOut1, 1)).frame, tick + kColdFrames);
}

TEST_F(MachineTest, ShedCameraIsWarmOnlyByBeingOnAir) {
  press("anna", preview(kOut1, 9));
  tick += 50;
  JudgedCommand idle = judged("anna", take(kOut1, 9));
  idle.shed = idle.carried = {camera(9)};
  EXPECT_EQ(apply(idle).frame, idle.cold);
  JudgedCommand on_air = judged("anna", take(kOut2, 3));
  on_air.shed = {camera(3)};
  EXPECT_EQ(apply(on_air).frame, tick);
}

TEST_F(MachineTest, DisplacedPreviewStaysWarmForAWhileButIsNotShown) {
  press("anna", preview(kOut1, 8));
  press("ben", preview(kOut1, 9));
  press("carl", preview(kOut1, 7));
  EXPECT_EQ(view_of(state, tick).outputs.at(kOut1).preview, std::vector{camera(7)});
  tick += 50;
  EXPECT_EQ(press("anna", take(kOut1, 8)).frame, tick);
  tick += kDisplacedPreviewFrames;
  EXPECT_EQ(press("ben", take(kOut1, 9)).frame, tick + kColdFrames);
  press("anna", Preview{{{kOut1, {}}}});
  EXPECT_TRUE(view_of(state, tick).outputs.at(kOut1).preview.empty());
}

TEST_F(MachineTest, BurstQueuesFrameByFrameUntilPatienceRunsOut) {
  Take impatient = take(kOut1, 2);
  impatient.not_after = tick + 399;
  for (int place = 0; place < 400; ++place)
    ASSERT_EQ(press("op" + std::to_string(place % 60), impatient).frame, tick + place);
  EXPECT_EQ(press("anna", impatient).reason, Reason::kFrameTaken);
}

TEST_F(MachineTest, SalvoHappensWholeOrNotAtAll) {
  press("anna", exact(kOut2, 3, tick + 20));
  Take salvo{{{kOut1, {camera(3)}}, {kOut2, {camera(3)}}}, tick + 20, tick + 20, true};
  EXPECT_EQ(press("ben", salvo).reason, Reason::kFrameTaken);
  EXPECT_EQ(on_air(kOut1, tick + 20), camera(1));
  salvo.exact = false;
  salvo.not_after = kForever;
  EXPECT_EQ(press("ben", salvo).frame, tick + 21);
  EXPECT_EQ(on_air(kOut1, tick + 21), camera(3));
}

TEST_F(MachineTest, SenderKeepsItsOrderAndOthersMayPassIt) {
  const JudgedCommand stuck = judged("anna", take(kOut1, 3));
  const FrameNumber cold = press("anna", take(kOut1, 9)).frame;
  EXPECT_EQ(apply(stuck).reason, Reason::kOvertaken);
  EXPECT_EQ(press("anna", take(kOut1, 2)).frame, cold + 1);
  EXPECT_EQ(press("ben", take(kOut1, 2)).frame, tick);
  EXPECT_EQ(press("anna", exact(kOut1, 3, tick + 1)).result, Result::kAck);
}

TEST_F(MachineTest, ExactCutIsRefusedWithItsCause) {
  EXPECT_EQ(press("anna", exact(kOut1, 2, tick - 1)).reason, Reason::kTooLate);
  EXPECT_EQ(press("anna", exact(kOut1, 9, tick + 3)).reason, Reason::kCameraCold);
  EXPECT_EQ(press("anna", exact(kOut1, 9, tick + kMaxAheadFrames + 1)).reason, Reason::kTooFarAhead);
  EXPECT_EQ(press("anna", exact(Id{999}, 9, tick + 50)).reason, Reason::kUnknownOutput);
  EXPECT_EQ(press("anna", Take{{{kOut1, {camera(1), camera(2)}}}}).reason, Reason::kWrongLayers);
}

TEST_F(MachineTest, BookingOutlivesItsAnswerAndCanBeCancelledInTime) {
  const FrameNumber frame = tick + 10 * kAnswerLifeFrames;
  const CommandId first = press("anna", exact(kOut1, 9, frame)).key.id;
  const CommandId second = press("anna", exact(kOut2, 9, frame)).key.id;
  tick = frame - kColdFrames;
  EXPECT_EQ(press("ben", Cancel{first}).result, Result::kAck);
  EXPECT_EQ(press("ben", Cancel{first}).reason, Reason::kNoSuchBooking);
  ++tick;
  EXPECT_EQ(press("ben", Cancel{second}).reason, Reason::kTooLate);
  EXPECT_EQ(on_air(kOut1, frame), camera(1));
  EXPECT_EQ(on_air(kOut2, frame), camera(9));
}

TEST_F(MachineTest, LockKeepsOthersOffUnlessForced) {
  const CommandId booking = press("anna", exact(kOut1, 9, tick + 500)).key.id;
  press("anna", Lock{kOut1});
  for (const Action& action :
       std::vector<Action>{take(kOut1, 2), preview(kOut1, 2), Cancel{booking}, Lock{kOut1, false}}) {
    EXPECT_EQ(press("ben", action).reason, Reason::kLocked);
  }
  EXPECT_EQ(press("anna", take(kOut1, 2)).result, Result::kAck);
  EXPECT_EQ(press("ben", Lock{kOut1, false, true}).result, Result::kAck);
  EXPECT_EQ(press("ben", take(kOut1, 3)).result, Result::kAck);
}

TEST_F(MachineTest, RetryGetsTheFirstAnswerAndThenUnknown) {
  JudgedCommand command = judged("anna", take(kOut1, 9));
  command.warnings.no_signal = true;
  const Answer first = apply(command);
  EXPECT_TRUE(first.warnings.no_signal);
  tick += 100;
  std::get<Take>(command.command.action).not_after = tick + 50;
  EXPECT_EQ(apply(command), first);
  tick += kAnswerLifeFrames;
  EXPECT_EQ(apply(command), first);
  tick += state.rate.frames_in(kRecordLife - kAnswerLife);
  EXPECT_EQ(apply(command).reason, Reason::kForgotten);
  EXPECT_EQ(state.commands, 1);
}

TEST_F(MachineTest, DifferentCommandUnderAUsedIdIsNotToldThatItHappened) {
  press("anna", take(kOut1, 2));
  sequence = 0;
  EXPECT_EQ(press("anna", take(kOut1, 3)).reason, Reason::kIdReused);
}

TEST_F(MachineTest, ColdStartKeepsAnswersAndMakesOtherOldCommandsUnknown) {
  const JudgedCommand answered = judged("anna", take(kOut1, 2));
  const Answer first = apply(answered);
  const JudgedCommand lost = judged("anna", take(kOut2, 3));
  tick += 100;
  apply_cold_start(state, tick);
  EXPECT_EQ(apply(answered), first);
  EXPECT_EQ(apply(lost).result, Result::kUnknown);
  EXPECT_EQ(on_air(kOut2, kForever), camera(2));
}

TEST_F(MachineTest, SenderKeepsItsOrderThroughAColdStartForAsLongAsItsAnswersLast) {
  JudgedCommand lost = judged("anna", take(kOut1, 3));
  ASSERT_EQ(press("anna", take(kOut1, 2)).result, Result::kAck);
  tick += 500;
  apply_cold_start(state, tick);
  tick += 100;
  lost.command.pressed = tick;  // A retry with no date is dated as it arrives.
  EXPECT_EQ(apply(lost).reason, Reason::kOvertaken);
  tick += state.rate.frames_in(kRecordLife);
  press("ben", take(kOut2, 1));
  EXPECT_EQ(count_last_commands(state, kOut1), 0);
}

TEST_F(MachineTest, TakeThatAiredUnsavedIsUnknownAfterAColdStartWhateverTheClocks) {
  JudgedCommand command = judged("anna", take(kOut1, 2));
  command.command.pressed = tick + 20;
  const ScheduleState on_disk = state;
  tick = apply(command).frame + 1;
  state = on_disk;
  apply_cold_start(state, tick);
  EXPECT_EQ(apply(command).result, Result::kUnknown);
}

TEST_F(MachineTest, PressFromTheFutureLeavesNoTrace) {
  JudgedCommand command = judged("anna", take(kOut1, 2));
  command.command.pressed = tick + kMaxPressAheadFrames + 1;
  EXPECT_EQ(apply(command).reason, Reason::kPressedInFuture);
  EXPECT_TRUE(state.answers.empty());
}

TEST_F(MachineTest, LimitsRefuseAndMemoryStaysBounded) {
  for (std::size_t count = 0; count < kMaxBookings; ++count) {
    ASSERT_EQ(press("anna", exact(kOut1, 2, kStart + 100'000 + count)).result, Result::kAck);
  }
  EXPECT_EQ(press("anna", exact(kOut2, 2, tick + 100)).reason, Reason::kTooManyBookings);
  const JudgedCommand oldest = judged("ben", take(kOut2, 2));
  apply(oldest);
  Reason last = Reason::kNone;
  for (std::size_t count = 0; count < 2 * kMaxCuts; ++count) {
    tick += count % 100 == 0 ? 1 : 0;
    last = press("ben", take(kOut2, 2)).reason;
    ASSERT_LE(state.answers.size(), kMaxAnswers);
  }
  EXPECT_EQ(last, Reason::kTooManyCuts);
  EXPECT_EQ(apply(oldest).reason, Reason::kForgotten);
  tick = kStart + 200'000;
  press("ben", Lock{kOut1});
  EXPECT_EQ(state.answers.size(), 1);
  EXPECT_EQ(state.outputs.at(kOut1).cuts.size(), 1);
  EXPECT_EQ(count_last_commands(state, kOut2), 0);
}

TEST_F(MachineTest, KnownBugAnyNumberOfCommandsMayHaveOneDate) {
  for (std::size_t count = 0; count < kMaxAnswers; ++count)
    ASSERT_EQ(press("anna", Lock{kOut1, count % 2 == 0}).result, Result::kAck);
  const Answer next = press("anna", take(kOut2, 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(next.result, Result::kUnknown), "kUnknown");
}

}  // namespace
}  // namespace framelock
