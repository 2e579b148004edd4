// Commands that leave the schedule to find their cameras or their booking.
#include <gmock/gmock.h>

#include "machine/fixture.h"
#include "schedule/view.h"

namespace framelock {
namespace {

Take take_preview(const std::vector<Id>& outputs) {
  Take take;
  for (const Id output : outputs) take.changes[output] = {};
  return take;
}

TEST(TakeOfPreview, AirsWhatStandsWhenItIsDecidedAsSoonAsThatIsWarm) {
  Machine machine;
  machine.press("anna", preview(kOut1, 7));
  machine.tick += 50;
  const JudgedCommand command = machine.judged("anna", take_preview({kOut1}));
  machine.press("ben", preview(kOut1, 8));
  const FrameNumber warm = machine.tick + kColdFrames;
  machine.tick += 2;
  const Answer answer = machine.apply(command);
  EXPECT_EQ(answer.frame, warm);
  EXPECT_EQ(machine.on_air(kOut1, warm), camera(8));
}

TEST(TakeOfPreview, CutsOnceThoughThePreviewChangesBetweenTries) {
  Machine machine;
  machine.press("anna", preview(kOut1, 7));
  machine.tick += 50;
  const JudgedCommand command = machine.judged("anna", take_preview({kOut1}));
  const Answer first = machine.apply(command);
  EXPECT_EQ(first.frame, machine.tick);
  machine.press("ben", preview(kOut1, 8));
  machine.tick += 20;
  EXPECT_EQ(machine.apply(command), first);
  EXPECT_EQ(machine.on_air(kOut1, kForever), camera(7));
}

TEST(TakeOfPreview, IsRefusedWholeIfAnOutputHasNoneOrIsLocked) {
  Machine machine;
  machine.press("anna", preview(kOut1, 7));
  EXPECT_EQ(machine.press("anna", take_preview({kOut1, kOut2})).reason, Reason::kNothingOnPreview);
  // A preview that has been cleared stays warm for a while, and no longer stands.
  machine.press("ben", Preview{{{kOut1, {}}}});
  EXPECT_EQ(machine.press("anna", take_preview({kOut1})).reason, Reason::kNothingOnPreview);
  machine.press("anna", preview(kOut1, 7));
  machine.press("ben", Lock{kOut1});
  EXPECT_EQ(machine.press("anna", take_preview({kOut1})).reason, Reason::kLocked);
  EXPECT_EQ(machine.on_air(kOut1, kForever), camera(1));
}

TEST(TakeOfPreview, NeverAirsItsSendersNextPreview) {
  Machine machine;
  const JudgedCommand first = machine.judged("anna", preview(kOut1, 7));
  const JudgedCommand command = machine.judged("anna", take_preview({kOut1}));
  const JudgedCommand next = machine.judged("anna", preview(kOut1, 8));
  machine.apply(first);
  machine.apply(next);
  EXPECT_EQ(machine.apply(command).reason, Reason::kOvertaken);
}

TEST(TakeOfPreview, LeavesTheLevelsThatHaveNone) {
  Machine machine;
  machine.adopt({{Id{104}, {camera(1), camera(2), kFollow}}}, kStart);
  machine.press("anna", Preview{{{Id{104}, {kNotNamed, camera(7), camera(9)}}}});
  const Answer answer = machine.press("anna", take_preview({Id{104}}));
  EXPECT_THAT(machine.state.outputs.at(Id{104}).cuts.at(answer.frame).cameras,
              testing::ElementsAre(camera(1), camera(7), camera(9)));
}

TEST(CancelAtAFrame, CallsOffTheWholeSalvoThatHasThatOutputAndNoOtherBooking) {
  Machine machine;
  const FrameNumber frame = kStart + 9000;
  const JudgedCommand salvo =
      machine.judged("anna", Take{{{kOut1, {camera(7)}}, {kOut2, {camera(8)}}}, frame, frame, true});
  machine.apply(salvo);
  machine.press("anna", exact(kOut3, 9, frame));
  // A client that starts again may use a number again.
  machine.tick += 2 * kAnswerLifeFrames;
  JudgedCommand namesake = machine.judged("anna", exact(kOut1, 6, frame + 1));
  namesake.command.id = salvo.command.id;
  ASSERT_EQ(machine.apply(namesake).result, Result::kAck);

  EXPECT_EQ(machine.press("ben", CancelAt{frame - 1, kOut1}).reason, Reason::kNoSuchBooking);
  const JudgedCommand cancel = machine.judged("ben", CancelAt{frame, kOut1});
  EXPECT_EQ(machine.apply(cancel).result, Result::kAck);
  EXPECT_EQ(machine.on_air(kOut1, frame), camera(1));
  EXPECT_EQ(machine.on_air(kOut2, frame), camera(2));
  EXPECT_EQ(machine.on_air(kOut3, frame), camera(9));
  EXPECT_EQ(machine.on_air(kOut1, frame + 1), camera(6));

  // A retry does not cancel what has been booked there since.
  machine.press("anna", exact(kOut1, 5, frame));
  EXPECT_EQ(machine.apply(cancel).result, Result::kAck);
  EXPECT_EQ(machine.on_air(kOut1, frame), camera(5));
}

TEST(CancelAtAFrame, OnAnyOutputCallsOffAllOrNone) {
  Machine machine;
  const FrameNumber frame = kStart + 500;
  machine.press("anna", exact(kOut1, 7, frame));
  machine.press("anna", exact(kOut3, 9, frame));
  machine.press("anna", Lock{kOut3});
  EXPECT_EQ(machine.press("ben", CancelAt{frame}).reason, Reason::kLocked);
  EXPECT_EQ(machine.on_air(kOut1, frame), camera(7));
  EXPECT_EQ(machine.press("anna", CancelAt{frame}).result, Result::kAck);
  EXPECT_EQ(machine.on_air(kOut1, frame), camera(1));
  EXPECT_EQ(machine.on_air(kOut3, frame), camera(3));
}

TEST(Previews, AClearLeavesNoneWhoeverSetThem) {
  Machine machine;
  machine.press("anna", preview(kOut1, 7));
  machine.press("ben", preview(kOut1, 8));
  machine.press("anna", Preview{{{kOut1, {}}}});
  EXPECT_EQ(machine.press("anna", Take{{{kOut1, {}}}}).reason, Reason::kNothingOnPreview);
}

void preview_only_own(Machine& machine, const std::string& sender, const Preview& action) {
  JudgedCommand judged = machine.judged(sender, action);
  judged.command.only_own = true;
  EXPECT_EQ(machine.apply(judged).result, Result::kAck);
}

TEST(Previews, OneThatIsOnlyItsSendersLeavesAnothersAndLapses) {
  Machine machine;
  const auto seen = [&] { return view_of(machine.state, machine.tick).outputs.at(kOut1); };
  machine.press("ben", preview(kOut1, 8));
  preview_only_own(machine, "anna", preview(kOut1, 7));
  EXPECT_EQ(seen().side_previews, std::set{camera(7)});
  preview_only_own(machine, "anna", Preview{{{kOut1, {}}}});
  EXPECT_TRUE(seen().side_previews.empty());
  for (std::size_t tab = 0; tab < 2 * kMaxPreviewsPerLevel; ++tab)
    preview_only_own(machine, std::to_string(tab), preview(kOut1, 7));
  EXPECT_EQ(seen().preview, Sources{camera(8)});
  for (const Previewed& each : machine.state.outputs.at(kOut1).previews)
    EXPECT_EQ(each.id.sender.empty(), each.until != kForever);
  EXPECT_FALSE(needs_tidying(machine.state, machine.tick + 100));
  machine.tick += Rate{}.frames_in(kSidePreviewLife);
  ASSERT_TRUE(needs_tidying(machine.state, machine.tick));
  apply_slot(machine.state, machine.tick, 0, {.is_for_tidying = true});
  EXPECT_TRUE(seen().side_previews.empty());
}

TEST(Previews, OneThatIsOnlyItsSendersOvertakesOlderPreviewsAndIfItStandsTakesToo) {
  for (const std::string first : {"anna", "ben"}) {
    Machine machine;
    machine.press(first, preview(kOut1, 9));
    const JudgedCommand older_take = machine.judged("anna", Take{{{kOut1, {}}}});
    const JudgedCommand older = machine.judged("anna", preview(kOut1, 8));
    JudgedCommand older_own = machine.judged("anna", preview(kOut1, 8));
    older_own.command.only_own = true;
    preview_only_own(machine, "anna", preview(kOut1, 7));
    EXPECT_EQ(machine.apply(older_take).reason, first == "anna" ? Reason::kOvertaken : Reason::kNone);
    EXPECT_EQ(machine.apply(older).reason, Reason::kOvertaken) << first;
    EXPECT_EQ(machine.apply(older_own).reason, Reason::kOvertaken) << first;
  }
}

}  // namespace
}  // namespace framelock
