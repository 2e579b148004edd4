// The machine's part in the order of commands, and the bounds on its state and work.
#include <gmock/gmock.h>

#include "fixture.h"
#include "link/message.h"
#include "schedule/retime.h"
#include "schedule/slots.h"
#include "show/show.h"
#include "wire/codec.h"

namespace framelock {
namespace {

TEST(Turns, ACommandBeforeItsTurnLeavesNoTrace) {
  Machine machine;
  JudgedCommand lock = machine.judged("anna", Lock{kOut1});
  JudgedCommand unlock = machine.judged("anna", Lock{kOut1, false});
  lock.command.order = {.turn = 1};
  unlock.command.order = {.turn = 2, .after = {1}};
  EXPECT_EQ(machine.apply(unlock).result, Result::kUnknown);
  EXPECT_TRUE(machine.state.answers.empty());
  EXPECT_EQ(machine.apply(lock).result, Result::kAck);
  EXPECT_EQ(machine.apply(unlock).result, Result::kAck);
  EXPECT_EQ(machine.state.outputs.at(kOut1).locked_by, "");

  machine.tick += 2 * kAnswerLifeFrames;
  machine.press("ben", preview(kOut1, 7));
  EXPECT_TRUE(machine.state.turns.empty());
}

TEST(Cancels, RemoveEveryBookingOfThatName) {
  Machine machine;
  JudgedCommand booking = machine.judged("anna", Take{take(kOut1, 7).changes, kStart + 9000});
  booking.command.distant = true;
  const Answer first = machine.apply(booking);
  machine.tick = booking.command.pressed = kStart + kAnswerLifeFrames + 100;
  ASSERT_EQ(machine.apply(booking).frame, first.frame + 1);
  EXPECT_EQ(machine.press("ben", Cancel{booking.command.id}).result, Result::kAck);
  EXPECT_EQ(machine.on_air(kOut1, kForever), camera(1));
}

TEST(HeldUp, ACommandUndoesNoNewerOne) {
  Machine machine;
  const FrameNumber frame = kStart + 9000;
  const std::vector stuck{
      machine.judged("anna", CancelAt{frame, kOut1}), machine.judged("anna", preview(kOut2, 7)),
      machine.judged("anna", Lock{kOut3, false}), machine.judged("anna", exact(kOut2, 7, frame))};
  const JudgedCommand harmless = machine.judged("anna", preview(kOut1, 7));
  machine.tick += 500;
  for (const Action& action : std::vector<Action>{exact(kOut1, 8, frame), preview(kOut2, 8), Lock{kOut3},
                                                  exact(kOut2, 7, frame), CancelAt{frame, kOut2}}) {
    JudgedCommand newer = machine.judged("anna", action);
    newer.command.id.sender = "at another desk";
    ASSERT_EQ(machine.apply(newer).result, Result::kAck);
  }
  for (const JudgedCommand& command : stuck) EXPECT_EQ(machine.apply(command).reason, Reason::kHeldUp);
  EXPECT_EQ(machine.apply(harmless).result, Result::kAck);
}

TEST(HeldUp, APreviewDoesNotGiveWayToOneOfAnotherLevel) {
  Machine machine;
  OutputState& output = machine.state.outputs.at(kOut1);
  output.cuts.begin()->second.cameras.assign(2, camera(1));
  const auto on = [](Id first, Id second) { return Preview{{{kOut1, {first, second}}}}; };
  ASSERT_EQ(machine.press("anna", on(camera(7), camera(2))).result, Result::kAck);
  machine.tick += 500;
  const JudgedCommand first_layer = machine.judged("anna", on(camera(3), kNotNamed));
  const JudgedCommand second_layer = machine.judged("anna", on(kNotNamed, camera(4)));
  machine.tick += 100;
  ASSERT_EQ(machine.press("ben", on(kNotNamed, camera(5))).result, Result::kAck);
  EXPECT_EQ(machine.apply(first_layer).result, Result::kAck);
  EXPECT_EQ(machine.apply(second_layer).reason, Reason::kHeldUp);
  EXPECT_EQ(output.preview(), (Sources{camera(3), camera(5)}));
}

/// Anna's command for a split screen is held up, while Ben previews on its second layer.
class HeldUpPreview : public testing::Test {
 protected:
  HeldUpPreview() { output.cuts.begin()->second.cameras.assign(2, camera(1)); }

  Sources preview_after(const Sources& held_up, const Sources& bens = {kNotNamed, camera(5)}) {
    machine.tick += 500;
    const JudgedCommand stuck = machine.judged("anna", Preview{{{kOut1, held_up}}});
    machine.tick += 100;
    preview("ben", bens);
    EXPECT_EQ(machine.apply(stuck).result, Result::kAck);
    return output.preview();
  }
  void preview(const std::string& sender, const Sources& sources) {
    EXPECT_EQ(machine.press(sender, Preview{{{kOut1, sources}}}).result, Result::kAck);
  }

  Machine machine;
  OutputState& output = machine.state.outputs.at(kOut1);
};

TEST_F(HeldUpPreview, FillsAnEmptyLayer) {
  EXPECT_EQ(preview_after({camera(3), kNotNamed}), (Sources{camera(3), camera(5)}));
}

TEST_F(HeldUpPreview, OfBothLayersChangesTheOneThatNothingNewerHas) {
  preview("anna", {camera(7), camera(8)});
  EXPECT_EQ(preview_after({camera(3), camera(4)}), (Sources{camera(3), camera(5)}));
}

TEST_F(HeldUpPreview, ClearsItsOwn) {
  preview("anna", {camera(7), kNotNamed});
  EXPECT_EQ(preview_after({}), (Sources{kNotNamed, camera(5)}));
}

TEST_F(HeldUpPreview, ClearsOnlyTheOlderOnesOfOthers) {
  preview("carl", {camera(7), camera(8)});
  EXPECT_EQ(preview_after({}), (Sources{kNotNamed, camera(5)}));
}

TEST_F(HeldUpPreview, DoesNotGiveWayToTheClearOfAnotherLayer) {
  preview("ben", {kNotNamed, camera(5)});
  EXPECT_EQ(preview_after({camera(3), kNotNamed}, {}), (Sources{camera(3), kNotNamed}));
}

/// The first has no date, and the second has one. Both are held up on one connection, and `meanwhile` is not.
Reason refusal_behind_an_undated(Machine& machine, const Action& first, const Action& second,
                                 const std::optional<Action>& meanwhile = {}) {
  const FrameNumber pressed = machine.tick += 500;
  machine.tick += 100;
  if (meanwhile) {
    EXPECT_EQ(machine.press("ben", *meanwhile).result, Result::kAck);
  }
  machine.tick += 10;
  JudgedCommand undated = machine.judged("anna", first);
  JudgedCommand dated = machine.judged("anna", second);
  undated.command.order.connection = dated.command.order.connection = 1;
  dated.command.dated = dated.command.pressed = pressed;
  EXPECT_EQ(machine.apply(undated).result, Result::kAck);
  return machine.apply(dated).reason;
}

TEST(HeldUp, ACommandDoesNotGiveWayToAnEarlierOneOfItsConnection) {
  Machine machine;
  const FrameNumber frame = kStart + 9000;
  const Take booking = exact(kOut1, 7, frame);
  EXPECT_EQ(refusal_behind_an_undated(machine, booking, CancelAt{frame}), Reason::kNone);
  machine.press("anna", booking);
  EXPECT_EQ(refusal_behind_an_undated(machine, CancelAt{frame}, booking), Reason::kNone);
  EXPECT_EQ(refusal_behind_an_undated(machine, preview(kOut1, 7), preview(kOut1, 8)), Reason::kNone);
  EXPECT_EQ(refusal_behind_an_undated(machine, Lock{kOut1}, Lock{kOut1, false}), Reason::kNone);
}

TEST(HeldUp, AnEarlierCommandOfItsConnectionHidesNoNewerOne) {
  Machine machine;
  EXPECT_EQ(refusal_behind_an_undated(machine, Lock{kOut1}, Lock{kOut1}, Lock{kOut1, false}),
            Reason::kHeldUp);
}

TEST(HeldUp, APreviewUndoesNoNewerClear) {
  Machine machine;
  machine.press("anna", preview(kOut1, 7));
  machine.tick += 500;
  const JudgedCommand stuck = machine.judged("anna", preview(kOut1, 3));
  machine.tick += 100;
  ASSERT_EQ(machine.press("ben", Preview{{{kOut1, {}}}}).result, Result::kAck);
  EXPECT_EQ(machine.apply(stuck).reason, Reason::kHeldUp);
}

TEST(HeldUp, ACancelDoesNotGiveWayToABookingOfAnotherFrame) {
  Machine machine;
  const FrameNumber frame = kStart + 9000;
  ASSERT_EQ(machine.press("anna", exact(kOut1, 7, frame)).result, Result::kAck);
  const JudgedCommand stuck = machine.judged("anna", CancelAt{frame, kOut1});
  machine.tick += 100;
  ASSERT_EQ(machine.press("ben", exact(kOut1, 8, frame + 100)).result, Result::kAck);
  EXPECT_EQ(machine.apply(stuck).result, Result::kAck);
  EXPECT_EQ(machine.on_air(kOut1, frame), camera(1));
}

TEST(HeldUp, ABookingGivesWayToTheCancelThatMissedIt) {
  Machine machine;
  const FrameNumber frame = kStart + 9000;
  std::vector<JudgedCommand> stuck;
  stuck.reserve(4);
  for (int each = 0; each < 4; ++each) stuck.push_back(machine.judged("anna", exact(kOut1, 7, frame + each)));
  machine.tick += 150;
  for (const Action& cancel : std::vector<Action>{Cancel{stuck[0].command.id}, CancelAt{frame + 1},
                                                  CancelAt{frame + 2, kOut1}, CancelAt{frame + 3, kOut2}})
    ASSERT_EQ(machine.press("anna", cancel).reason, Reason::kNoSuchBooking);
  for (int each = 0; each < 3; ++each) EXPECT_EQ(machine.apply(stuck.at(each)).reason, Reason::kHeldUp);
  EXPECT_EQ(machine.apply(stuck[3]).result, Result::kAck);
  EXPECT_EQ(machine.press("anna", exact(kOut1, 7, frame + 1)).result, Result::kAck) << "it is the newer";

  machine.tick += 2 * kAnswerLifeFrames;
  machine.press("ben", preview(kOut1, 7));
  EXPECT_TRUE(machine.state.cancels.empty());
}

TEST(HeldUp, ARetryUndoesNoNewerUndatedCommandOfItsConnection) {
  Machine machine;
  JudgedCommand booking = machine.judged("anna", exact(kOut1, 7, kStart + 9000));
  JudgedCommand unlock = machine.judged("anna", Lock{kOut2, false});
  machine.tick += 500;
  for (const Action& action : std::vector<Action>{Cancel{booking.command.id}, Lock{kOut2}}) {
    JudgedCommand undated = machine.judged("anna", action);
    undated.command.order.connection = 1;
    machine.apply(undated);
  }
  for (JudgedCommand* retry : {&booking, &unlock}) {
    retry->command.dated = retry->command.pressed;
    retry->command.order.connection = 1;
    EXPECT_EQ(machine.apply(*retry).reason, Reason::kHeldUp);
  }
}

TEST(HeldUp, ACommandDoesNotGiveWayToAnEarlierOneOfItsConnectionThatTheDeskNumbered) {
  Machine machine;
  JudgedCommand dated = machine.judged("anna", preview(kOut1, 4));
  machine.tick += 100;
  JudgedCommand undated = machine.judged("anna@desk", preview(kOut1, 3));
  undated.command.order.connection = dated.command.order.connection = 1;
  dated.command.dated = dated.command.pressed;
  ASSERT_EQ(machine.apply(undated).result, Result::kAck);
  EXPECT_EQ(machine.apply(dated).result, Result::kAck);
}

TEST(HeldUp, ABookingGivesWayToTheCancelThatNamesItOnAnyConnection) {
  Machine machine;
  JudgedCommand retry = machine.judged("anna", exact(kOut1, 7, kStart + 9000));
  machine.tick += 100;
  JudgedCommand cancel = machine.judged("anna@desk", Cancel{retry.command.id});
  cancel.command.order.connection = retry.command.order.connection = 1;
  machine.apply(cancel);
  EXPECT_EQ(machine.apply(retry).reason, Reason::kHeldUp);
}

TEST(HeldUp, ABookingGivesWayToACancelOfItsFrameThatFoundAnother) {
  Machine machine;
  const FrameNumber frame = kStart + 9000;
  machine.press("anna", exact(kOut2, 7, frame));
  const JudgedCommand stuck = machine.judged("anna", exact(kOut1, 7, frame));
  machine.tick += 100;
  ASSERT_EQ(machine.press("anna", CancelAt{frame}).result, Result::kAck);
  EXPECT_EQ(machine.apply(stuck).reason, Reason::kHeldUp);
}

TEST(HeldUp, ABookingGivesWayToNoCancelThatALockKeptOut) {
  const auto refusal = [](const std::string& canceller, bool is_locked_first) {
    Machine machine;
    const FrameNumber frame = kStart + 9000;
    if (is_locked_first) machine.press("anna", Lock{kOut1});
    const JudgedCommand stuck = machine.judged("anna", exact(kOut1, 7, frame));
    machine.tick += 100;
    machine.press(canceller, CancelAt{frame});
    machine.tick += 10;
    if (!is_locked_first) machine.press("anna", Lock{kOut1});
    return machine.apply(stuck).reason;
  };
  EXPECT_EQ(refusal("ben", true), Reason::kNone);
  EXPECT_EQ(refusal("anna", true), Reason::kHeldUp);
  EXPECT_EQ(refusal("ben", false), Reason::kHeldUp);
}

TEST(HeldUp, NoCancelOutlastsAColdStart) {
  Machine machine;
  machine.press("anna", CancelAt{kStart + 9000});
  apply_cold_start(machine.state, kStart - 5000);
  EXPECT_TRUE(machine.state.cancels.empty());
}

TEST_F(HeldUpPreview, UndoesNoNewerClearOfItsSender) {
  for (const bool is_last_clear : {true, false}) {
    machine.tick += 500;
    const JudgedCommand stuck = machine.judged("anna", Preview{{{kOut1, {camera(3), camera(4)}}}});
    machine.tick += 100;
    for (const char* sender : {"anna", is_last_clear ? "anna" : "ben"}) {
      preview(sender, {camera(7), kNotNamed});
      preview(sender, {});
    }
    EXPECT_EQ(machine.apply(stuck).reason, Reason::kHeldUp);
    EXPECT_EQ(output.preview(), Sources());
  }
}

TEST(Retiming, MovesASalvoAsAWhole) {
  Machine machine;
  const FrameNumber frame = kStart + 9001;
  machine.press("anna", exact(kOut1, 7, frame));
  machine.press("anna", Take{{{kOut1, {camera(8)}}, {kOut2, {camera(8)}}}, frame + 1, frame + 1, true});
  machine.press("anna", exact(kOut2, 9, frame + 2));
  schedule::Ledger ledger{.state = machine.state};
  schedule::retime(ledger, Rate{25}, kStart);
  const auto cameras_of = [&](Id output) {
    std::map<FrameNumber, Id> cameras;
    for (const auto& [at, cut] : ledger.state.outputs.at(output).cuts) cameras[at] = cut.cameras.at(0);
    return cameras;
  };
  const FrameNumber first = (frame + 1) / 2;
  EXPECT_EQ(cameras_of(kOut1),
            (std::map<FrameNumber, Id>{{0, camera(1)}, {first, camera(7)}, {first + 1, camera(8)}}));
  EXPECT_EQ(cameras_of(kOut2),
            (std::map<FrameNumber, Id>{{0, camera(2)}, {first + 1, camera(8)}, {first + 2, camera(9)}}));
}

TEST(Queues, AreSearchedNoFurtherThanAsked) {
  Machine machine;
  for (int count = 0; count < 500; ++count) machine.press("anna", take(kOut1, 1));
  const Command late = machine.judged("ben", take(kOut1, 1)).command;
  EXPECT_EQ(first_free_frame(machine.state, late, kStart), kStart + 500);
  EXPECT_EQ(first_free_frame(machine.state, late, kStart, kStart + 50), kStart + 51);
}

/// A router that rejoins gets it in one message, so a state that did not fit would keep it out for good.
TEST(State, AtEveryLimitFitsAMessage) {
  constexpr std::uint64_t kLongest = ~std::uint64_t{0};
  const CommandId id{std::string(kMaxSenderBytes, 's'), kLongest};
  const Id source{0xffff'ffff};
  const Switch cut{.cameras = Sources(kMaxLevels, source),
                   .id = id,
                   .operator_name = id.sender,
                   .kept = std::vector<Level>(kMaxLevels),
                   .lost = Sources(kMaxLevels, source)};
  ScheduleState state;
  for (std::uint32_t number = 0; number < kMaxProductionOutputs; ++number) {
    OutputState& output = state.outputs[Id{number}];
    output.previews.assign(kMaxLevels * kMaxPreviewsPerLevel, {0, source, id, kForever});
    output.locked_by = id.sender;
    const LastPress last{kForever, kLongest, kForever, kLongest, kLongest};
    output.pressed = {{}, last, last, last, {last, kLongest, kForever}};
    for (std::size_t level = 0; level < kMaxLevels; ++level)
      output.pressed.previews[static_cast<Level>(level)] = last;
  }
  OutputState& output = state.outputs.begin()->second;
  for (FrameNumber frame = 0; frame < FrameNumber{kMaxCuts + kMaxBookings}; ++frame)
    output.cuts[kStart + frame] = cut;
  // Each cut has a sender and a connection. Those that wait, and those of each history, are at their limit.
  const std::size_t last_takes = 2 * kMaxCuts * ((kAnswerLife + 2 * kMaxPressAhead) / kHistory + 2);
  for (std::size_t each = 0; each < last_takes; ++each)
    output.last_takes[kLongest - each] = {kLongest, kForever};
  for (std::size_t each = 0; each < kMaxAnswers; ++each) {
    state.answers[{{id.sender, kLongest - each}, 0xffff'ffff, kForever}] = {
        kForever, kForever, {}, {}, kForever};
    state.turns[kLongest - each] = kForever;
    for (const std::size_t key : {each, each + kMaxAnswers})
      state.cancels[kLongest - key] = {kForever, kLongest, kForever, kLongest, kLongest};
  }
  EXPECT_LT(encode(state).size() + schedule::kMaxReportedBatchBytes, kMaxMessageBytes);
}

}  // namespace
}  // namespace framelock
