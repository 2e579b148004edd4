// A command that was held up undoes nothing newer: it expires, or its sender's later one has overtaken it.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "machine/fixture.h"
#include "schedule/view.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr FrameNumber kBooked = kStart + 9000;

/// Ben has a booking and a preview on the first output, so every kind of command would change it.
struct Busy : Machine {
  CommandId booking = press("ben", exact(kOut1, 8, kBooked)).key.id;

  Busy() { press("ben", preview(kOut1, 8)); }

  std::vector<Action> every_kind() const {
    return {take(kOut1, 7),    Take{{{kOut1, {}}}},    exact(kOut1, 7, kBooked + 1),
            preview(kOut1, 7), Preview{{{kOut1, {}}}}, Lock{kOut1},
            Cancel{booking},   CancelAt{kBooked}};
  }
  /// All that an operator can see of the outputs.
  Buffer seen() const { return encode(view_of(state, tick).outputs); }
};

Reason refusal_after(FrameNumber frames, const Action& action, Duration patience = kUsualPatience,
                     Duration lead = 0ms) {
  Busy machine;
  apply_slot(machine.state, machine.tick, 0, {.lead = lead});
  JudgedCommand stuck = machine.judged("anna", action);
  stuck.command.patience = patience;
  machine.tick = stuck.command.pressed + frames;
  const Buffer before = machine.seen();
  const Answer answer = machine.apply(stuck);
  EXPECT_EQ(machine.seen() != before, answer.result == Result::kAck);
  return answer.reason;
}

TEST(Expiry, EveryKindIsObeyedWithinItsPatienceAndRefusedAfterIt) {
  for (const Action& action : Busy().every_kind()) {
    EXPECT_EQ(refusal_after(50, action), Reason::kNone) << action.index();
    EXPECT_EQ(refusal_after(51, action), Reason::kHeldUp) << action.index();
    EXPECT_EQ(refusal_after(500, action, 10s), Reason::kNone) << action.index();
    EXPECT_EQ(refusal_after(2, action, kNoPatience), Reason::kHeldUp) << action.index();
  }
}

TEST(Expiry, CountsFromWhenASlotClosesAndNotFromWhenItsFrameLeaves) {
  EXPECT_EQ(refusal_after(65, Lock{kOut1}, 1s, 310ms), Reason::kNone);
  EXPECT_EQ(refusal_after(66, Lock{kOut1}, 1s, 310ms), Reason::kHeldUp);
}

TEST(Expiry, IsNotRoundedUpToAPeriod) {
  const Command command{.pressed = kStart, .patience = 960ms};
  EXPECT_TRUE(has_expired(command, kStart + 1, Rate{1}, 30ms));
  EXPECT_FALSE(has_expired(command, kStart + 1, Rate{1}, 40ms));
}

TEST(Expiry, LeavesARetryItsFirstAnswer) {
  Machine machine;
  const JudgedCommand obeyed = machine.judged("anna", Lock{kOut1});
  JudgedCommand refused = machine.judged("anna", Lock{kOut2});
  const Answer first = machine.apply(obeyed);
  machine.tick += 500;
  EXPECT_EQ(machine.apply(obeyed), first);
  ASSERT_EQ(machine.apply(refused).reason, Reason::kHeldUp);
  refused.command.pressed = machine.tick;  // A retry with no date is dated as it arrives.
  EXPECT_EQ(machine.apply(refused).reason, Reason::kHeldUp);
}

RC_GTEST_PROP(Expiry, NoCommandIsObeyedAfterOneThatWasPressedOverItsPatienceLater, ()) {
  Busy machine;
  const std::vector<Action> kinds = machine.every_kind();
  std::multimap<FrameNumber, JudgedCommand> by_arrival;
  for (int count = 0; count < 40; ++count) {
    machine.tick += *rc::gen::element(0, 1, 10, 49);
    JudgedCommand judged = machine.judged(*rc::gen::element<std::string>("anna", "anna@desk", "ben"),
                                          *rc::gen::elementOf(kinds));
    judged.command.operator_name = "anna";
    judged.command.order.connection = *rc::gen::element(0, 1, 2);
    by_arrival.emplace(machine.tick + *rc::gen::element(0, 0, 5, 48, 49, 100, 500), judged);
  }
  FrameNumber newest = 0;
  for (const auto& [tick, judged] : by_arrival) {
    machine.tick = tick;
    if (machine.apply(judged).result != Result::kAck) continue;
    RC_ASSERT(judged.command.pressed + Rate{}.frames_in(kUsualPatience) >= newest);
    newest = std::max(newest, judged.command.pressed);
  }
}

TEST(Overtaking, ASendersLowerNumberIsRefusedWhateverTheKindsButBookings) {
  const std::vector<Action> kinds{take(kOut1, 7), Take{{{kOut1, {}}}}, preview(kOut1, 7),
                                  Preview{{{kOut1, {}}}}, Lock{kOut1, false}};
  for (const Action& newer : kinds) {
    for (const Action& older : kinds) {
      Busy machine;
      const JudgedCommand stuck = machine.judged("anna", older);
      const JudgedCommand elsewhere = machine.judged("anna", Lock{kOut2});
      const JudgedCommand booking = machine.judged("anna", exact(kOut1, 7, kBooked + 1));
      ASSERT_EQ(machine.press("anna", newer).result, Result::kAck);
      EXPECT_EQ(machine.apply(stuck).reason, Reason::kOvertaken);
      EXPECT_EQ(machine.apply(elsewhere).result, Result::kAck);
      EXPECT_EQ(machine.apply(booking).result, Result::kAck);
    }
  }
}

TEST(Overtaking, HoldsForARetryThatHasNoDate) {
  Machine machine;
  JudgedCommand lost = machine.judged("anna", Lock{kOut1, false});
  machine.press("anna", Lock{kOut1});
  lost.command.pressed = machine.tick += kAnswerLifeFrames - 10;
  EXPECT_EQ(machine.apply(lost).reason, Reason::kOvertaken);
}

TEST(Overtaking, ASenderMayNumberFromOneAgainAfterAPause) {
  for (const Action& action : std::vector<Action>{take(kOut1, 8), CancelAt{kBooked}}) {
    Machine machine;
    machine.sequence = 50;
    ASSERT_EQ(machine.press("anna", exact(kOut1, 7, kBooked)).result, Result::kAck);
    ASSERT_EQ(machine.press("anna", take(kOut1, 7)).result, Result::kAck);
    machine.tick += kAnswerLifeFrames + 1;
    machine.sequence = 0;
    EXPECT_EQ(machine.press("anna", action).reason, Reason::kNone) << action.index();
  }
}

TEST(Overtaking, HoldsForAPatientCommandFromBeforeItsSenderNumberedAgain) {
  Machine machine;
  machine.sequence = 50;
  JudgedCommand stuck = machine.judged("anna", take(kOut1, 7));
  stuck.command.patience = kMaxPatience;
  machine.tick += kAnswerLifeFrames + 1;
  machine.sequence = 0;
  ASSERT_EQ(machine.press("anna", take(kOut1, 8)).result, Result::kAck);
  EXPECT_EQ(machine.apply(stuck).reason, Reason::kOvertaken);
}

TEST(Overtaking, IsNotDoneByABookingOrARefusal) {
  Machine machine;
  const JudgedCommand stuck = machine.judged("anna", take(kOut1, 2));
  ASSERT_EQ(machine.press("anna", exact(kOut1, 7, kBooked)).result, Result::kAck);
  ASSERT_EQ(machine.press("anna", Take{{{kOut1, {}}}}).result, Result::kRefused);
  EXPECT_EQ(machine.apply(stuck).result, Result::kAck);
}

TEST(Overtaking, APreviewDelaysNoTakeAndHidesNone) {
  Machine machine;
  const FrameNumber cold = machine.press("anna", take(kOut1, 9)).frame;
  machine.press("anna", preview(kOut1, 2));
  EXPECT_EQ(machine.press("anna", take(kOut1, 2)).frame, cold + 1);
  machine.press("anna", preview(kOut3, 2));
  EXPECT_EQ(machine.press("anna", take(kOut3, 2)).frame, machine.tick);
}

TEST(Overtaking, ACancelByFrameLeavesItsSendersLaterBooking) {
  Machine machine;
  const JudgedCommand stuck = machine.judged("anna", CancelAt{kBooked});
  machine.press("anna", exact(kOut1, 7, kBooked));
  EXPECT_EQ(machine.apply(stuck).reason, Reason::kOvertaken);
  EXPECT_EQ(machine.on_air(kOut1, kBooked), camera(7));
}

TEST(Overtaking, GoesByTheClientsDatesWhereTheDeskGaveTheNumbers) {
  const auto refusal_of_one_older_by = [](Duration gap) {
    Machine machine;
    const ShowTime pressed = Rate{}.capture(kStart);
    JudgedCommand read_first = machine.judged("anna@desk", Lock{kOut1});
    JudgedCommand read_second = machine.judged("anna@desk", Lock{kOut1, false});
    read_first.command.order.pressed = pressed;
    read_second.command.order.pressed = pressed - gap;
    machine.apply(read_first);
    return machine.apply(read_second).reason;
  };
  EXPECT_EQ(refusal_of_one_older_by(200ms), Reason::kOvertaken);
  EXPECT_EQ(refusal_of_one_older_by(40ms), Reason::kNone) << "a client's clock may stray that far";
}

/// As that desk would number a command that Anna's client dated.
JudgedCommand through(Machine& machine, const std::string& desk, Duration pressed, const Action& action) {
  JudgedCommand judged = machine.judged("anna" + desk, action);
  judged.command.operator_name = "anna";
  judged.command.order = {.pressed = Rate{}.capture(kStart) + pressed,
                          .is_numbered_by_client = desk.empty(),
                          .client = hash_of_sender("anna")};
  return judged;
}

TEST(Overtaking, GoesByDatesThroughAnyDesksUnlessTheClientNumberedBoth) {
  const std::vector<std::pair<Action, Action>> newer_and_older{{take(kOut1, 7), take(kOut1, 8)},
                                                               {preview(kOut1, 7), preview(kOut1, 8)},
                                                               {Lock{kOut1}, Lock{kOut1, false}},
                                                               {exact(kOut1, 7, kBooked), CancelAt{kBooked}}};
  for (const std::string first : {"", "@a/desk", "#a/desk"}) {
    for (const std::string second : {"", "@a/desk", "@b/desk"}) {
      for (const auto& [newer, older] : newer_and_older) {
        Machine machine;
        ASSERT_EQ(machine.apply(through(machine, first, 0ms, newer)).result, Result::kAck);
        EXPECT_EQ(machine.apply(through(machine, second, -200ms, older)).reason,
                  first.empty() && second.empty() ? Reason::kNone : Reason::kOvertaken)
            << first << ", " << second << ", " << older.index();
      }
    }
  }
}

TEST(Overtaking, AWarmTakeLandsAfterItsClientsColdOneThroughAnotherDesk) {
  Machine machine;
  const FrameNumber cold = machine.apply(through(machine, "@a/desk", 0ms, take(kOut1, 9))).frame;
  EXPECT_EQ(machine.apply(through(machine, "@b/desk", 50ms, take(kOut1, 2))).frame, cold + 1);
}

TEST(Expiry, TheLongestPatienceIsKeptAndARetryWithinItCutsOnce) {
  Machine machine;
  JudgedCommand stuck = machine.judged("anna", exact(kOut1, 7, kBooked));
  JudgedCommand retried = machine.judged("anna", exact(kOut2, 7, kBooked));
  const Answer first = machine.apply(retried);
  stuck.command.patience = retried.command.patience = kMaxPatience;
  machine.tick += Rate{}.frames_in(kMaxPatience) - 5;
  EXPECT_EQ(machine.apply(stuck).result, Result::kAck);
  EXPECT_EQ(machine.apply(stuck).frame, kBooked);
  EXPECT_EQ(machine.apply(retried), first);
}

}  // namespace
}  // namespace framelock
