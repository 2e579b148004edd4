#include "schedule/member_rig.h"

namespace framelock::schedule::sim {
namespace {

constexpr FrameNumber kReach = 25;

Claim claim_of(std::uint8_t place, std::uint64_t process) {
  return {place, Id{place + 1U}, {process}, Ticket{1}};
}

TEST(Seats, AClaimIsSeatedPastTheHorizonAndNoOtherComesSooner) {
  Seats seats;
  change_seats(seats, 100, kReach, {claim_of(0, 7)});
  EXPECT_EQ(seats[0].first, 126);
  change_seats(seats, 125, kReach, {claim_of(1, 8)});
  EXPECT_EQ(seats[1].life, kNoLife);
  change_seats(seats, 126, kReach, {claim_of(1, 8)});
  EXPECT_EQ(seats[1].first, 152);
}

TEST(Seats, TheHorizonDoesNotFallWithTheLead) {
  Seats seats;
  change_seats(seats, 100, 3 * kReach, {});
  change_seats(seats, 101, kReach, {claim_of(0, 7), 50});
  EXPECT_EQ(seats[0].first, 176);
  EXPECT_EQ(horizon_of(seats, 102, kReach), 175);
}

using Claims = MemberRig;

TEST_F(Claims, NoTicketIsIssuedWhileAStayersOwnIsNotOnDisk) {
  replace(2, {});
  run(800ms, {0, 1, 2}, Hitch::kLastsDiskStalled);
  ASSERT_TRUE(logic(2).votes());
  const Ticket ticket = logic(1).state().seats[0].ticket;
  replace(0, {});
  run(2s, {0, 1, 2}, Hitch::kLastsDiskStalled);
  EXPECT_EQ(logic(1).state().seats[0].ticket, ticket);
  run(1s);
  EXPECT_TRUE(logic(0).votes());
}

TEST_F(Claims, ALateRequestOfADeadLifeUnseatsNobody) {
  restart(0);
  cluster.pass(2ms);
  injector.converse({process(0), process(1)});
  const std::vector<Packet> requests = cluster.poll(*process(0));
  ASSERT_TRUE(std::ranges::count(requests, 1, &Packet::to) > 0);
  restart(0);
  run(1s);
  const Life life = logic(0).life();
  for (int turns = 0; turns < 50; ++turns) {
    for (const Packet& packet : requests) injector.deliver(packet, process(1));
    run(2ms);
  }
  EXPECT_EQ(logic(1).state().seats[0].life, life);
}

/// Five routers, of which the first three have founded an era.
class Moves : public MemberRig {
 protected:
  explicit Moves(bool desk_remembers = false)
      : MemberRig({.routers = kMostRouters, .desk_remembers = desk_remembers}) {}

  void run_all(Duration span) { run(span, {0, 1, 2, 3, 4}); }
  void want(PerMember<int> members) {
    std::ranges::transform(members, cluster.wanted.begin(), node_of);
    for (const ProcessPtr& each : cluster.processes()) each->wanted = cluster.wanted;
  }
  std::set<int> voters() const {
    std::set<int> members;
    for (const ProcessPtr& each : cluster.processes()) {
      if (each->logic->votes()) members.insert(each->member);
    }
    return members;
  }
};

TEST_F(Moves, SeatsGoToNewRoutersOneAtATimeWhileTwoAlwaysAir) {
  const std::uint64_t take = press();
  want({3, 4, 2});
  for (int turns = 0; turns < 1000; ++turns) {
    run_all(2ms);
    ASSERT_GE(std::ranges::count_if(std::array{0, 1, 2, 3, 4}, [&](int member) { return on_time(member); }),
              2);
  }
  EXPECT_EQ(voters(), (std::set{2, 3, 4}));
  EXPECT_TRUE(has(3, take) && has(4, take));
}

TEST_F(Moves, NothingMovesUntilBothStayersWantIt) {
  process(1)->wanted = process(3)->wanted = {node_of(3), node_of(1), node_of(2)};
  run_all(2s);
  EXPECT_EQ(voters(), (std::set{0, 1, 2}));
}

TEST_F(Moves, ASpareTakesADeadSeatAndKeepsItWhenTheRouterReturns) {
  cluster.spares = {node_of(4), node_of(3)};
  run(29s, {1, 2, 3, 4});
  EXPECT_FALSE(logic(4).joined());
  run(2s, {1, 2, 3, 4});
  run_all(3s);
  EXPECT_EQ(voters(), (std::set{1, 2, 4}));
}

TEST_F(Moves, AnErasTicketsDoNotFoundItAgainOnceTheSeatsHaveMovedOn) {
  want({3, 4, 2});
  run_all(2s);
  press();
  run(200ms, {3, 4});
  cut_power({0, 1, 2});
  run(10s);
  EXPECT_EQ(voters(), std::set<int>());
}

/// The seat of member 0 is going to member 3.
class Handovers : public Moves {
 protected:
  explicit Handovers(bool desk_remembers = false) : Moves(desk_remembers) { want({3, 1, 2}); }

  bool is_claimed() const { return logic(1).state().seats[0].node == node_of(3); }
  /// Returns the newcomer's disk as it was before the claim.
  Stored await_claim() {
    Stored before;
    for (int turns = 0; turns < 1000 && !is_claimed(); ++turns) {
      before = *process(3)->disk;
      run_all(2ms);
    }
    EXPECT_TRUE(is_claimed());
    EXPECT_EQ(before.papers.ticket, kNoTicket);
    return before;
  }
  /// Only the newcomer and member 2 have it.
  std::uint64_t answer_a_take_without_member_1() {
    run(1s, {2, 3});
    const std::uint64_t take = press();
    run(500ms, {2, 3});
    EXPECT_TRUE(cluster.pressed(take).answered);
    return take;
  }
};

TEST_F(Handovers, WaitUntilTheNewcomersDiskCanShowThatItHasNoSeat) {
  replace(3, {});
  run(800ms, {0, 1, 2, 3}, Hitch::kLastsDiskStalled);
  EXPECT_FALSE(is_claimed());
  await_claim();
}

TEST_F(Handovers, AreUndoneIfTheNewcomerNeverSavedThoughItWasSeatedTwice) {
  const std::uint64_t take = press();
  run(200ms);
  const Stored unseated = await_claim();
  replace(3, unseated);
  run(900ms, {0, 1, 2, 3}, Hitch::kLastsDiskStalled);
  ASSERT_EQ(logic(1).state().seats[0].life, logic(3).life());
  cut_power({0, 1, 2, 3});
  replace(2, {});
  run(4s, {0, 1, 2, 3});
  EXPECT_TRUE(on_time(1) && has(1, take));
  EXPECT_EQ(voters(), (std::set{1, 2, 3}));
}

TEST_F(Handovers, AreNotUndoneOnceTheNewcomerHasSavedThoughNobodyHereSawThat) {
  replace(3, await_claim());
  run(1500ms, {0, 1, 2, 3}, Hitch::kLastsDiskStalled);
  const std::uint64_t take = answer_a_take_without_member_1();
  cut_power({0, 1, 2, 3});
  replace(3, {});
  run(10s, {0, 1, 3});
  EXPECT_EQ(voters(), std::set<int>());
  run(5s, {0, 1, 2, 3});
  EXPECT_TRUE(on_time(1) && has(1, take));
}

TEST_F(Handovers, AreNotUndoneByAnOldDiskOfANewcomerThatWasSeenToSave) {
  const Stored unseated = await_claim();
  run_all(2s);
  answer_a_take_without_member_1();
  cut_power({0, 1, 3});
  replace(3, unseated);
  run(10s, {0, 1, 3});
  EXPECT_EQ(voters(), std::set<int>());
}

class HandoversWithADesk : public Handovers {
 protected:
  HandoversWithADesk() : Handovers(true) {}
};

TEST_F(HandoversWithADesk, AreNotUndoneByAnOldDiskOfANewcomerThatNobodyHereSawSave) {
  const Stored unseated = await_claim();
  replace(3, unseated);
  run(1500ms, {0, 1, 2, 3}, Hitch::kLastsDiskStalled);
  const std::uint64_t take = answer_a_take_without_member_1();
  cut_power({0, 1, 2, 3});
  replace(3, unseated);
  for (const bool hears_desk : {false, true}) {
    for (const ProcessPtr& each : cluster.processes()) each->hears_desk = hears_desk;
    run(10s, {0, 1, 3});
    EXPECT_EQ(voters(), std::set<int>());
    EXPECT_EQ(logic(1).doubt(), hears_desk ? Doubt::kBehind : Doubt::kDeskMissing);
  }
  run(5s, {0, 1, 2, 3});
  EXPECT_TRUE(on_time(1) && has(1, take));
}

TEST_F(Moves, AnEraStartsFromWhatItsRoutersHoldAndEndsTheLastOne) {
  const std::uint64_t take = press();
  run_all(200ms);
  want({2, 3, 4});
  cluster.call_era(4);
  run(200ms, {2, 3});
  for (const int member : {0, 1}) process(member)->hears_catalogue = false;
  EXPECT_TRUE(on_time(2) && on_time(3) && has(3, take));
  run_all(2s);
  EXPECT_EQ(voters(), (std::set{2, 3, 4}));
  EXPECT_FALSE(logic(0).joined() || logic(1).joined());
}

}  // namespace
}  // namespace framelock::schedule::sim
