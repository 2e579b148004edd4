// The machine's part in the order of commands, and the bounds on its state and work.
#include <gmock/gmock.h>

#include "fixture.h"
#include "link/message.h"
#include "schedule/cold_start.h"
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

  machine.tick += Rate{}.frames_in(kRecordLife);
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

/// A sender has booked under one number in two of its runs.
class Namesakes : public testing::Test, protected Machine {
 protected:
  void book_in_a_new_run(Take booking) {
    tick += kAnswerLifeFrames + 100;
    sequence = 0;
    ASSERT_EQ(press("anna", std::move(booking)).result, Result::kAck);
  }

  const Cancel by_name{{"anna", 1}};
  const FrameNumber frame = kStart + 9000;
};

TEST_F(Namesakes, AreCancelledOnlyByTheirFrames) {
  book_in_a_new_run(exact(kOut1, 7, frame));
  book_in_a_new_run(exact(kOut2, 8, frame));
  EXPECT_EQ(press("anna", by_name).result, Result::kRefused);
  EXPECT_EQ(press("anna", CancelAt{frame, kOut2}).result, Result::kAck);
  EXPECT_EQ(on_air(kOut1, frame), camera(7));
  EXPECT_EQ(on_air(kOut2, frame), camera(2));
}

TEST_F(Namesakes, TheOlderOutlastsACancelThatComesTooLateForTheNewer) {
  book_in_a_new_run(exact(kOut1, 7, frame));
  book_in_a_new_run(exact(kOut2, 8, frame - 5000));
  tick = frame - 4000;
  EXPECT_EQ(press("anna", by_name).result, Result::kRefused);
  EXPECT_EQ(on_air(kOut1, frame), camera(7));
}

TEST_F(Namesakes, TheNewerHasTheNameOnceTheOlderHasAired) {
  book_in_a_new_run(exact(kOut1, 7, frame - 5000));
  book_in_a_new_run(exact(kOut2, 8, frame));
  tick = frame - 4990;
  EXPECT_EQ(press("anna", by_name).result, Result::kAck);
  EXPECT_EQ(on_air(kOut2, frame), camera(2));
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

/// A longer delay makes a start's first tick one that has been committed already.
TEST(Retiming, MakesNoCommittedCutAgain) {
  Machine machine;
  const FrameNumber frame = kStart + 9000;
  for (int turn = 0; turn < 20; ++turn) machine.press("anna", exact(kOut1, 7 + turn % 2, frame + turn));
  schedule::Ledger ledger{.state = machine.state};
  ledger.next = frame + 20;
  schedule::begin_generation(ledger, {.number = 1}, Rate{25}, frame / 2);
  const Cuts& cuts = ledger.state.outputs.at(kOut1).cuts;
  EXPECT_LT(cuts.rbegin()->first, ledger.first);
  EXPECT_EQ(cuts.rbegin()->second.cameras.at(0), camera(8));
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
                   .lost = Sources(kMaxLevels, source),
                   .with_leader = WithLeader::kWholly,
                   .borrowed = std::vector<Level>(kMaxLayers),
                   .client = kLongest,
                   .pressed = ShowTime::max()};
  ScheduleState state;
  for (std::uint32_t number = 0; number < kMaxProductionOutputs; ++number) {
    OutputState& output = state.outputs[Id{number}];
    output.previews.assign(kMaxLevels * kMaxPreviewsPerLevel,
                           {0, source, {}, kForever, kForever, kLongest, true});
    // Only the one that stands on each level keeps its sender.
    for (std::size_t level = 0; level < kMaxLevels; ++level) output.previews[level].id = id;
    output.locked_by = id.sender;
  }
  OutputState& output = state.outputs.begin()->second;
  for (FrameNumber frame = 0; frame < FrameNumber{kMaxCuts + kMaxBookingsWithCopies}; ++frame)
    output.cuts[kStart + frame] = cut;
  // Each cut has a sender, a client and a connection. Those that wait, and those of each history, are at
  // their limit.
  const std::size_t cuts = kMaxCuts * ((kRecordLife + 2 * kMaxPressAhead) / kHistory + 2);
  for (std::size_t each = 0; each < cuts; ++each) {
    const Id named = state.outputs.begin()->first;
    state.last_commands.put(kLongest - 3 * each, named, {.sequence = kLongest, .tick = kForever});
    state.last_commands.put(kLongest - 3 * each - 1, named,
                            {.frame = kForever, .tick = kForever, .pressed = ShowTime::max()});
    state.last_commands.put(kLongest - 3 * each - 2, named, {.frame = kForever});
  }
  for (std::size_t each = 0; each < kMaxAnswers; ++each) {
    state.answers[{{id.sender, kLongest - each}, 0xffff'ffff, kForever}] = {
        kForever, kForever, {}, {}, kForever, {}, 0xffff'ffff};
    state.turns[kLongest - each] = kForever;
  }
  EXPECT_LT(encode(state).size() + schedule::kMaxReportedBatchBytes, kMaxMessageBytes);
}

}  // namespace
}  // namespace framelock
