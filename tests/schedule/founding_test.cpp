#include <gtest/gtest-spi.h>

#include "schedule/member_rig.h"
#include "schedule/rivals.h"
#include "schedule/vouching.h"

namespace framelock::schedule::sim {
namespace {

class Starts : public MemberRig {
 protected:
  using MemberRig::MemberRig;

  std::uint64_t acknowledged_take(std::initializer_list<int> members = {0, 1, 2}) {
    const std::uint64_t take = press();
    run(200ms, members);
    EXPECT_TRUE(cluster.pressed(take).answered);
    return take;
  }
};

TEST_F(Starts, TwoRoutersStartAfterAPowerCutAndTheThirdJoinsLater) {
  const std::uint64_t take = acknowledged_take({1, 2});
  const Disk third = process(2)->disk;
  cut_power({0, 1});
  run(1900ms, {0, 1});
  EXPECT_FALSE(logic(0).joined()) << "they wait a moment for the third";
  run(300ms, {0, 1});
  EXPECT_TRUE(on_time(0) && on_time(1) && has(0, take));
  acknowledged_take({0, 1});
  cluster.start(2, third);
  run(1s);
  EXPECT_TRUE(logic(2).votes());
  EXPECT_EQ(logic(0).counters().joins, 1);
  EXPECT_EQ(cluster.forks(), 0);
}

TEST_F(Starts, OneOfTheLastTwoRestarts) {
  run(30s, {0, 1});
  const std::uint64_t take = acknowledged_take({0, 1});
  restart(0);
  run(4500ms, {0, 1});
  EXPECT_TRUE(on_time(0) && on_time(1) && has(0, take));
}

TEST_F(Starts, TheThirdIsFencedOffAndReturnsByAClaim) {
  restart(0);
  restart(1);
  run(3s, {0, 1});
  const std::uint64_t take = acknowledged_take({0, 1});
  run(1s, {2});
  EXPECT_FALSE(on_time(2));
  run(1s);
  EXPECT_TRUE(logic(2).votes() && has(2, take));
  EXPECT_EQ(logic(0).counters().joins, 1);
}

TEST_F(Starts, ARouterThatWasLongAwayDoesNotStartWithAnotherWithoutAnOrder) {
  run(kVouchingAllowance + 2s, {1, 2});
  const std::uint64_t take = acknowledged_take({1, 2});
  cut_power({0, 1});
  run(5s, {0, 1});
  for (const int member : {0, 1}) EXPECT_EQ(logic(member).doubt(), Doubt::kThirdMissing);
  cluster.call_era(2);
  run(200ms, {0, 1});
  EXPECT_TRUE(on_time(0) && on_time(1) && has(0, take));
}

TEST_F(Starts, AScheduleThatIsFarAheadIsWoundBackOnlyByAnOrderToTheseProcesses) {
  for (const ProcessPtr& each : cluster.processes()) each->clock_error = 1h;
  run(2s);
  logic(1).give_order();
  cut_power({0, 1});
  for (int tries = 0; tries < 2; ++tries) {
    restart(0);
    run(10s, {0, 1});
    ASSERT_EQ(logic(1).doubt(), Doubt::kAhead);
    logic(1).give_order();
  }
  run(200ms, {0, 1});
  EXPECT_TRUE(on_time(0) && on_time(1));
}

TEST_F(Starts, ASurvivorBesideAnEmptyDiskWaitsForTheThirdInItsGeneration) {
  replace(0, {});
  run(5s, {0, 1});
  EXPECT_EQ(logic(1).doubt(), Doubt::kThirdMissing);
  run(1s);
  EXPECT_TRUE(logic(0).votes() && !logic(1).needs_order());
  EXPECT_EQ(logic(1).counters().joins, 1);
}

TEST_F(Starts, ASurvivorBesideAnEmptyDiskStartsOnAnOrder) {
  const std::uint64_t take = acknowledged_take();
  replace(0, {});
  run(5s, {0, 1});
  cluster.call_era(2);
  run(3s, {0, 1});
  EXPECT_TRUE(on_time(0) && on_time(1) && has(0, take));
  acknowledged_take({0, 1});
}

TEST_F(Starts, TwoEmptyDisksAreNoFirstStart) {
  replace(0, {});
  replace(1, {});
  run(10s, {0, 1});
  EXPECT_FALSE(logic(0).joined());
  EXPECT_EQ(logic(0).doubt(), Doubt::kThirdMissing);
}

TEST_F(Starts, TwoClocksThatDisagreeStartNothing) {
  cut_power({0, 1});
  process(1)->clock_error = 1h;
  run(10s, {0, 1});
  EXPECT_FALSE(logic(0).joined());
  process(1)->clock_error = {};
  run(200ms, {0, 1});
  EXPECT_TRUE(on_time(0));
}

TEST_F(Starts, AHungDiskHoldsUpNoStart) {
  cut_power();
  run(4s, {0, 1, 2}, Hitch::kLastsDiskStalled);
  EXPECT_TRUE(on_time(0) && on_time(1));
  run(1s, {0, 1, 2}, Hitch::kLastsDiskStalled);
  EXPECT_TRUE(logic(2).votes());
}

TEST_F(Starts, ALongStallEndsWithNoDiskAtAll) {
  for (const int member : {0, 1, 2}) run(20s, {member}, Hitch::kDisksStalled);
  run(20ms, {0, 1}, Hitch::kDisksStalled);
  EXPECT_TRUE(on_time(0) && on_time(1));
  EXPECT_EQ(logic(0).counters().joins, 1);
}

TEST_F(Starts, ADiskThatIsPutBackToWhenItsPartnerDroppedOutWaitsBesideADeskWithNoNote) {
  run(2s);
  const Stored backup = *process(0)->disk;
  const std::uint64_t take = acknowledged_take({0, 2});
  run(2s, {0, 2});
  replace(0, backup);
  restart(1);
  restart(2);
  for (const ProcessPtr& each : cluster.processes()) each->hears_desk = false;
  run(3s, {0, 1});
  EXPECT_EQ(logic(0).doubt(), Doubt::kDeskMissing);
  run(1s);
  EXPECT_TRUE(on_time(0) && has(0, take));
  EXPECT_EQ(cluster.forks(), 0);
}

// A limit: the desk's disk has been put back too, so its note is false. journal/limits-with-proofs.md shows
// why nothing can tell. The router that held the take says so when it comes back.
TEST_F(Starts, KnownBugADiskThatIsPutBackWithTheDesksLosesATake) {
  run(2s);
  const Stored backup = *process(0)->disk;
  const std::uint64_t take = acknowledged_take({0, 2});
  run(2s, {0, 2});
  cluster.checker().forgive_losses();
  replace(0, backup);
  restart(1);
  restart(2);
  run(3s, {0, 1});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(!logic(0).joined() || has(0, take)), "has");
  run(1s);
  EXPECT_TRUE(logic(2).votes());
  EXPECT_EQ(cluster.forks(), 1);
}

TEST_F(Starts, ADiskThatIsPutBackToBeforeItsPartnerLastHeardItIsFoundOut) {
  const Stored backup = *process(0)->disk;
  run(3s);
  acknowledged_take({0, 2});
  replace(0, backup);
  restart(1);
  run(5s, {0, 1});
  EXPECT_EQ(logic(1).doubt(), Doubt::kThirdMissing);
}

class StartsWithADesk : public Starts {
 protected:
  StartsWithADesk() : Starts({.desk_remembers = true}) { run(2s); }

  /// Member 0 goes back to before a take that member 1 has missed.
  std::uint64_t roll_back_a_take() {
    const Stored backup = *process(0)->disk;
    const std::uint64_t take = acknowledged_take({0, 2});
    replace(0, backup);
    restart(2);
    return take;
  }
  void silence_desk() {
    for (const ProcessPtr& each : cluster.processes()) each->hears_desk = false;
  }
};

TEST_F(StartsWithADesk, TwoThatLackAnAnswerWaitForTheThird) {
  const std::uint64_t take = roll_back_a_take();
  restart(1);
  run(5s, {0, 1});
  EXPECT_EQ(logic(0).doubt(), Doubt::kBehind);
  run(1s);
  EXPECT_TRUE(on_time(0) && has(0, take));
}

TEST_F(StartsWithADesk, ARouterNamesNoMilestoneUntilItsGenerationIsOnTwoDisks) {
  acknowledged_take();
  cut_power({0, 1});
  for (int turns = 0; turns < 1500; ++turns) {
    const Milestone answered = logic(0).answered();
    ASSERT_EQ(answered, logic(0).durable() == kNoTick ? Milestone{} : logic(0).ledger().milestone());
    run(2ms, {0, 1});
  }
  EXPECT_EQ(logic(0).answered().commands, 1);
}

TEST_F(StartsWithADesk, TwoWaitForItButThreeDoNot) {
  const std::uint64_t take = roll_back_a_take();
  restart(1);
  silence_desk();
  run(5s, {0, 1});
  EXPECT_EQ(logic(0).doubt(), Doubt::kDeskMissing);
  run(1s);
  EXPECT_TRUE(on_time(0) && has(0, take));
}

TEST_F(StartsWithADesk, ASurvivorStaysInItsGenerationWhileItIsSilent) {
  restart(0);
  silence_desk();
  run(5s, {0, 1});
  EXPECT_TRUE(logic(1).joined());
  EXPECT_EQ(logic(1).doubt(), Doubt::kDeskMissing);
}

TEST_F(StartsWithADesk, AHungDiskHoldsUpNoStartWhileItIsSilent) {
  acknowledged_take();
  cut_power();
  silence_desk();
  run(4s, {0, 1, 2}, Hitch::kLastsDiskStalled);
  EXPECT_TRUE(on_time(0) && on_time(1));
}

TEST_F(StartsWithADesk, ThreeThatLackAnAnswerWaitThoughOnlyOneHearsIt) {
  const Stored backup = *process(2)->disk;
  roll_back_a_take();
  replace(2, backup);
  restart(1);
  process(0)->hears_desk = process(1)->hears_desk = false;
  run(5s);
  EXPECT_EQ(logic(0).doubt(), Doubt::kBehind);
}

class StartsWithHostClocks : public Starts {
 protected:
  StartsWithHostClocks() : Starts({.host_clock_error = 0s}) {}
};

TEST_F(StartsWithHostClocks, ARestoredShowOutranksWhatFollowedItsBackup) {
  const PerMember<Stored> backups{*process(0)->disk, *process(1)->disk, *process(2)->disk};
  for (int starts = 0; starts < 3; ++starts) {
    cut_power();
    run(200ms);
  }
  const Generation abandoned = logic(0).ledger().generation;
  for (int member = 0; member < kMembers; ++member) replace(member, backups[member]);
  run(200ms);
  EXPECT_GT(logic(0).ledger().generation, abandoned);
}

TEST(Founders, ALeaverThatAloneSavedItsReplacementNeedsNoVouchingIfTheNewcomerHasOffered) {
  Ledger before{.generation = {1, 5}, .next = 1000};
  for (int place = 0; place < kMembers; ++place)
    before.state.seats.places[place] = {node_of(place), static_cast<Ticket>(place + 1)};
  Ledger after = before;
  after.next = 2000;
  after.state.seats.places[0] = {node_of(3), Ticket{4}};
  std::vector<Offer> offers{{node_of(0), {1}, {Ticket{1}}, 0, &after},
                            {node_of(1), {2}, {Ticket{2}}, 0, &before},
                            {node_of(2), {3}, {Ticket{3}}, 0, &before}};
  const auto starts = [&] { return may_start(offers_in(gather_holders(offers, {}).value()), after.point()); };
  EXPECT_FALSE(starts());
  const Ledger empty;
  offers.push_back({.node = node_of(3), .life = {4}, .ledger = &empty});
  EXPECT_TRUE(starts());
}

TEST(Rivals, OneOfTwoPrevailsAndAHigherNumberDoesNotHelp) {
  const Generation old{1, 5};
  const Generation later{1, 6};
  const Generation latest{1, 7};
  const auto expect_first = [](const std::vector<Milestone>& one, const std::vector<Milestone>& other) {
    EXPECT_TRUE(prevails({one}, {other}));
    EXPECT_FALSE(prevails({other}, {one}));
  };
  expect_first({{old, 10}}, {{old, 9}, {later, 20}});
  expect_first({{old, 10}}, {{old, 10}, {later, 10}});
  expect_first({{old, 10}, {later, 11}}, {{old, 10}});
  expect_first({{old, 10}, {latest, 10}}, {{old, 9}, {later, 20}});
  expect_first({{old, 10}, {later, 11}}, {{old, 10}, {latest, 20}});
  expect_first({{old, 10}, {later, 11}, {{1, 8}, 11}}, {{old, 10}, {latest, 20}});
}

TEST(Vouching, NeedsBothOffersNearTheNoteAndANumberAsHigh) {
  const Point note{.generation = 5, .age = 100s};
  const Starting near{.number = 5, .point = {.age = 95s}};
  EXPECT_TRUE(do_vouch(note, near, {.number = 4, .point = {.age = 110s}}));
  for (const Duration age : {89s, 111s}) {
    EXPECT_FALSE(do_vouch(note, near, {.number = 5, .point = {.age = age}}));
    EXPECT_FALSE(do_vouch(note, {.number = 5, .point = {.age = age}}, near));
  }
  EXPECT_FALSE(do_vouch(note, {.number = 4, .point = {.age = 100s}}, {.number = 4, .point = {.age = 100s}}));
}

}  // namespace
}  // namespace framelock::schedule::sim
