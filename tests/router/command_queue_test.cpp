#include "router/production/command_queue.h"

#include <gmock/gmock.h>

#include "machine/fixture.h"
#include "router/production/held_back.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Turns = std::vector<std::uint64_t>;

constexpr Id kDesk{1};

class Queue : public testing::Test {
 protected:
  ScheduleProgress progress() const { return {machine.state, machine.tick - 1, edition}; }

  Command command(std::uint64_t turn, Turns after = {}, const std::string& name = "anna",
                  Action action = take(kOut1, 2)) {
    Command made = machine.judged(name, std::move(action)).command;
    made.order = {.turn = turn, .after = std::move(after)};
    return made;
  }
  void add(const Command& command) { queue.find_or_add(now, progress(), command)->desks.insert(kDesk); }
  Turns line() {
    Turns turns;
    for (const PendingCommand* pending : queue.line_up(progress(), time))
      turns.push_back(pending->command.order.turn);
    return turns;
  }
  /// Commits a tick with these commands in it.
  void commit(const std::vector<Command>& commands) {
    for (const Command& each : commands) machine.apply({each});
    ++machine.tick;
  }
  std::vector<Answer> answers(FrameNumber durable) {
    return queue.take_replies(now, progress(), durable)[kDesk].answers;
  }

  Machine machine;
  std::optional<std::uint64_t> edition = 1;
  MonoTime now;
  ShowTime time;
  Turns left_play;
  CommandQueue queue{
      [this](const PendingCommand& pending) { left_play.push_back(pending.command.order.turn); }};
};

TEST_F(Queue, ACommandWaitsForTheTurnsThatItNames) {
  const Command first = command(1);
  add(command(2, {1}));
  add(command(3));
  EXPECT_THAT(line(), ElementsAre(3));
  add(first);
  EXPECT_THAT(line(), ElementsAre(1, 2, 3));
}

class FloodedQueue : public Queue {
 protected:
  /// As a desk makes it, from a client's number and no date.
  Command undated(const std::string& sender, std::uint64_t sequence) {
    Command made = command(++turns, {}, sender);
    made.id.sequence = sequence;
    made.order.is_numbered_by_client = true;
    return made;
  }
  void flood(std::size_t commands, bool has_many_senders) {
    for (std::size_t count = 0; count < commands; ++count) {
      machine.press(has_many_senders ? std::to_string(count) : "ben", Lock{kOut2, false});
      machine.tick += count % 100 == 0 ? 1 : 0;
    }
  }
  /// Whether it is kept out of line, and answered `unknown`.
  bool is_in_doubt(const Command& made) {
    add(made);
    const bool is_in_line = std::ranges::count(line(), made.order.turn) > 0;
    const std::vector<Answer> given = answers(machine.tick);
    return !is_in_line && given.size() == 1 && given[0].result == Result::kUnknown;
  }

  std::uint64_t turns = 0;
};

TEST_F(FloodedQueue, AnUndatedRetryWhoseAnswerIsForgottenIsUnknownAndCutsNoMore) {
  commit({undated("anna", 7)});
  flood(kMaxAnswers + 400, false);
  machine.adopt({{kOut1, {camera(1)}}, {kOut2, {camera(2)}}}, machine.tick);
  machine.tick += kAnswerLifeFrames / 2;
  flood(1, false);
  EXPECT_TRUE(is_in_doubt(undated("anna", 7)));
  EXPECT_FALSE(is_in_doubt(undated("anna", 8)));
  EXPECT_FALSE(is_in_doubt(undated("carl", 7)));
  machine.tick += kAnswerLifeFrames / 2;
  EXPECT_FALSE(is_in_doubt(undated("anna", 1)));
}

TEST_F(FloodedQueue, SoItIsAmongMoreSendersThanAreKeptApart) {
  flood(7 * kMaxAnswers, true);
  commit({undated("anna", 7)});
  flood(kMaxAnswers + 400, false);
  EXPECT_TRUE(is_in_doubt(undated("anna", 7)));
  EXPECT_LT(machine.state.last_commands.size(), 6 * kMaxAnswers);
}

TEST_F(Queue, OneThatOnlyAPeerHasOfferedIsNotInLine) {
  queue.find_or_add(now, progress(), command(1));
  EXPECT_THAT(line(), IsEmpty());
}

TEST_F(Queue, OneOnOfferComesBackOnlyIfItsTickIsCommittedWithoutIt) {
  add(command(1));
  queue.line_up(progress(), time).at(0)->offered = machine.tick;
  add(command(2, {1}));
  EXPECT_THAT(line(), ElementsAre(2));
  commit({});
  EXPECT_THAT(line(), ElementsAre(1, 2));
}

TEST_F(Queue, ARetryIsNotGivenAnAnswerThatMemoryHasDamaged) {
  const Command retried = command(1);
  commit({retried});
  machine.state.answers.begin()->second.frame ^= 64;
  add(retried);
  EXPECT_THAT(answers(machine.tick), IsEmpty());
}

TEST_F(Queue, AnAnswerWaitsForTwoDisksAndIsGivenOnce) {
  const Command taken = command(1);
  add(taken);
  add(taken);
  commit({taken});
  EXPECT_THAT(answers(kStart - 1), IsEmpty());
  EXPECT_THAT(left_play, ElementsAre(1));
  EXPECT_THAT(answers(kStart), ElementsAre(Answer{key_of(taken), Result::kAck, Reason::kNone, kStart}));
  EXPECT_EQ(queue.size(), 0);
}

TEST_F(Queue, ThoseThatWaitForADiskAreNotReadAgain) {
  for (std::uint64_t turn = 1; turn <= 1000; ++turn) {
    const Command lock = command(turn, turn > 1 ? Turns{turn - 1} : Turns{}, "anna", Lock{kOut1});
    add(lock);
    ASSERT_THAT(line(), ElementsAre(turn));
    ASSERT_EQ(queue.open(), 1);
    commit({lock});
    ASSERT_THAT(answers(kStart - 1), IsEmpty());
  }
  EXPECT_EQ(answers(kStart + 99).size(), 100);
  EXPECT_EQ(answers(machine.tick).size(), 900);
}

TEST_F(Queue, ADeskIsToldOnceOfACommandThatOnlyWaitsForSlowDisks) {
  const Command taken = command(1);
  add(taken);
  commit({taken});
  std::vector<Turns> told;
  for (int ticks = 0; ticks < 7; ++ticks, commit({}))
    told.push_back(queue.take_replies(now, progress(), kStart - 1)[kDesk].decided);
  EXPECT_EQ(told, (std::vector<Turns>{{}, {}, {}, {}, {}, {1}, {}}));
}

TEST_F(Queue, AnOutcomeCountsOnlyInTheStateThatGaveIt) {
  const ScheduleState before = machine.state;
  const Command taken = command(1);
  add(taken);
  commit({taken});
  ASSERT_THAT(line(), IsEmpty());
  edition.reset();
  EXPECT_THAT(answers(kForever), IsEmpty());
  machine.state = before;
  edition = 2;
  EXPECT_THAT(answers(kForever), IsEmpty());
  EXPECT_THAT(line(), ElementsAre(1));
}

TEST_F(Queue, ARetryOfADecidedCommandLetsNothingPassTheTurnBeforeIt) {
  Command retry = command(1);
  commit({retry});
  const Command late = command(2);
  retry.order = {.turn = 3, .after = {2}};
  add(retry);
  add(command(4, {3}));
  commit({});
  EXPECT_THAT(line(), IsEmpty());
  commit({late});
  EXPECT_THAT(line(), ElementsAre(4));
}

TEST_F(Queue, NothingWaitsForATryThatItsDeskHasGivenUp) {
  Command stuck = command(2, {1});
  stuck.order.expires = time + 1s;
  add(stuck);
  add(command(3, {2}));
  queue.pass_over_given_up(time);
  EXPECT_THAT(line(), IsEmpty());
  queue.pass_over_given_up(time += 1s);
  EXPECT_THAT(line(), ElementsAre(3));
}

TEST_F(Queue, AFloodLeavesRoomForOtherOperatorsAndForItsOwnLiveTakes) {
  for (std::uint64_t turn = 1; turn <= 2000; ++turn) add(command(turn, {}, "anna", CancelAt{kStart + 9000}));
  add(command(2001, {}, "ben"));
  add(command(2002));
  const Turns turns = line();
  EXPECT_LT(turns.size(), 40);
  EXPECT_THAT(turns, testing::IsSupersetOf({1, 2001, 2002}));
}

TEST_F(Queue, ItIsBoundedInNumberAndInTime) {
  for (std::uint64_t turn = 1; turn <= kMaxPendingCommands; ++turn) add(command(turn));
  EXPECT_EQ(queue.find_or_add(now, progress(), command(9000)), nullptr);
  EXPECT_EQ(queue.turned_away(), 1);
  now += CommandQueue::kHoldFor;
  EXPECT_THAT(answers(kForever), IsEmpty());
  EXPECT_EQ(queue.size(), 0);
  EXPECT_EQ(left_play.size(), kMaxPendingCommands);
}

TEST_F(Queue, ACommandFromBeforeWhatIsRememberedIsUnknownAtOnce) {
  const Command old = command(1);
  apply_cold_start(machine.state, machine.tick += 100);
  add(old);
  EXPECT_THAT(answers(schedule::kNoTick),
              ElementsAre(Answer{key_of(old), Result::kUnknown, Reason::kForgotten}));
}

TEST_F(Queue, OnlyATakeOfTheOtherKindPassesOneThatIsHeldBack) {
  const Command booking = command(1, {}, "anna", exact(kOut1, 9, kStart + 10));
  HeldBack held_back;
  held_back.add(booking);
  EXPECT_FALSE(held_back.holds_up(command(2, {1}), [] { return kStart + 9; }));
  EXPECT_TRUE(held_back.holds_up(command(2, {1}), [] { return kStart + 10; }));
  EXPECT_TRUE(held_back.holds_up(command(2, {1}, "anna", Lock{kOut1}), [] { return kStart; }));
}

TEST_F(Queue, AllThatAnUrgentCommandWaitsForIsUrgent) {
  const std::array line{command(1), command(2, {1}), command(3), command(4, {2}, "anna", CancelAt{kStart})};
  EXPECT_THAT(urgent_turns({line.data(), &line[1], &line[2], &line[3]}, is_cancel), ElementsAre(1, 2));
}

}  // namespace
}  // namespace framelock
