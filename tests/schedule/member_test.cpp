#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "schedule/member_rig.h"
#include "wire/codec.h"

namespace framelock::schedule::sim {
namespace {

class MemberTest : public MemberRig {
 protected:
  /// From a peer in the same generation that has nothing to say.
  Report report_from(int member) const {
    const Seat& seat = logic(0).state().seats[member];
    return {.to = node_of(0),
            .standing = {.life = seat.life,
                         .generation = logic(0).ledger().generation,
                         .place = static_cast<std::uint8_t>(member),
                         .first = seat.first}};
  }

  bool gives_up_within(Duration span) {
    bool gave_up = false;
    for (; span > 0ns; span -= 2ms) {
      cluster.pass(2ms);
      for (const ProcessPtr& sender : cluster.processes()) {
        for (const Packet& packet : cluster.poll(*sender)) {
          const Report report = decode<Report>(packet.bytes).value();
          gave_up |= std::ranges::any_of(
              report.logs[1], [](const StanceRun& run) { return run.stance.promised >= kGiveUpBallot; });
          cluster.deliver(packet, *process(packet.to));
        }
      }
    }
    return gave_up;
  }
};

TEST_F(MemberTest, AQuietProductionSendsOneSmallReportATickAndSavesANoteASecond) {
  const Traffic before = cluster.traffic();
  run(2s);
  const std::size_t reports = cluster.traffic().reports - before.reports;
  EXPECT_EQ(reports, 100 * kMembers * 2);
  EXPECT_LT((cluster.traffic().report_bytes - before.report_bytes) / reports, 150);
  EXPECT_EQ(cluster.traffic().saves - before.saves, 2 * kMembers);
  EXPECT_LT(cluster.traffic().saved_bytes - before.saved_bytes, 2 * kMembers * 150);
}

TEST_F(MemberTest, ALongBurstKeepsTheStoreAndItsWritesSmall) {
  constexpr std::size_t kPresses = 4000;
  const Traffic before = cluster.traffic();
  for (std::size_t count = 0; count < kPresses; count += 8) {
    for (int each = 0; each < 8; ++each) press();
    run(20ms);
    const Stored& disk = *process(0)->disk;
    ASSERT_LT(encode(disk.ticks).size(), 1.1 * std::max(kLeastLogBytes, disk.snapshot.size()));
  }
  run(40ms);
  EXPECT_EQ(cluster.checker().answers(), kPresses);
  EXPECT_LT((cluster.traffic().saved_bytes - before.saved_bytes) / kMembers / kPresses, 500);
  EXPECT_EQ(encode(Ledger::restore(*process(0)->disk).value().state), encode(logic(0).state()));
}

TEST_F(MemberTest, AnIsolatedRouterCatchesUpAtOnceByLedger) {
  for (int count = 0; count < 600; ++count) {
    press();
    run(40ms, {0, 1});
    ASSERT_TRUE(on_time(0) || count == 0);
  }
  EXPECT_FALSE(on_time(2));
  run(60ms);
  EXPECT_TRUE(on_time(2) && logic(2).votes());
  EXPECT_EQ(logic(2).counters().ledgers_loaded, 1);
}

TEST_F(MemberTest, ADayWithoutAMajorityIsCommittedAtOnce) {
  cluster.pass(24h);
  run(60ms, {0, 1});
  EXPECT_TRUE(on_time(0) && on_time(1));
}

TEST_F(MemberTest, ANewcomerAirsAtOnceAndVotesPastTheHorizon) {
  replace(2, {});
  run(60ms);
  EXPECT_TRUE(on_time(2));
  EXPECT_FALSE(logic(2).votes());
  run(600ms);
  EXPECT_TRUE(logic(2).votes());
}

// A long message that has lost a packet comes after the short ones that followed it.
TEST_F(MemberTest, ALedgerCountsThoughLaterReportsHaveOvertakenIt) {
  const auto run_with_late_ledgers = [&] {
    std::deque<std::pair<MonoTime, Packet>> late;
    for (int turns = 0; turns < 500; ++turns) {
      cluster.pass(2ms);
      for (; !late.empty() && late.front().first <= cluster.now(); late.pop_front())
        cluster.deliver(late.front().second, *process(late.front().second.to));
      for (const ProcessPtr& sender : cluster.processes()) {
        cluster.finish_save(*sender);
        for (const Packet& packet : cluster.poll(*sender)) {
          if (decode<Report>(packet.bytes).value().ledger.empty()) {
            cluster.deliver(packet, *process(packet.to));
          } else {
            late.emplace_back(cluster.now() + 50ms, packet);
          }
        }
      }
    }
  };
  restart(0);
  run_with_late_ledgers();
  EXPECT_TRUE(logic(0).votes());
  cut_power();
  run_with_late_ledgers();
  EXPECT_TRUE(logic(0).votes());
}

TEST_F(MemberTest, TwoEmptyDisksBesideAUsedOneWaitForAnOrder) {
  const std::uint64_t take = press();
  run(100ms);
  ASSERT_TRUE(cluster.pressed(take).answered);
  replace(0, {});
  replace(2, {});
  run(2s);
  logic(1).give_order();  // Only an era issues tickets.
  run(4s);
  for (int member = 0; member < kMembers; ++member) {
    EXPECT_TRUE(logic(member).needs_order());
    EXPECT_TRUE(logic(member).airable().empty());
  }
  cluster.call_era();
  run(400ms);
  for (int member = 0; member < kMembers; ++member) {
    EXPECT_TRUE(on_time(member) && !logic(member).needs_order());
    EXPECT_TRUE(logic(member).state().answers.contains(cluster.pressed(take).key));
  }
}

TEST_F(MemberTest, DisksThatMakeNoSenseWaitForAnOrderThroughRestarts) {
  for (int member = 0; member < kMembers; ++member) process(member)->disk->snapshot.push_back(0);
  for (int restarts = 0; restarts < 2; ++restarts) {
    for (int member = 0; member < kMembers; ++member) replace(member, Stored(*process(member)->disk));
    run(1s);
    for (int member = 0; member < kMembers; ++member)
      EXPECT_TRUE(logic(member).found_damage() && logic(member).needs_order() && !logic(member).joined());
  }
  cluster.call_era();
  run(400ms);
  for (int member = 0; member < kMembers; ++member) {
    EXPECT_TRUE(on_time(member));
    EXPECT_TRUE(Ledger::restore(*process(member)->disk));
  }
}

TEST_F(MemberTest, AMigratedDiskWithAHigherGenerationPutsNobodyOut) {
  const std::uint64_t take = press();
  run(100ms);
  Ledger rehearsal;
  rehearsal.begin({.number = 50}, 100);
  replace(2, {{.number = 50}, encode(rehearsal)});
  for (int turns = 0; turns < 500; ++turns) {
    run(2ms);
    ASSERT_TRUE(logic(0).counters().joins == 1 && logic(1).counters().joins == 1 && on_time(0) && on_time(1));
  }
  EXPECT_TRUE(logic(2).votes() && logic(2).state().answers.contains(cluster.pressed(take).key));
}

TEST_F(MemberTest, TwoDisksFromBeforeAQuietGenerationWaitForAnOrder) {
  const std::array backups{*process(0)->disk, *process(1)->disk};
  for (int member = 0; member < kMembers; ++member) replace(member, Stored(*process(member)->disk));
  run(400ms);
  replace(0, backups[0]);
  replace(1, backups[1]);
  replace(2, Stored(*process(2)->disk));
  run(1s);
  EXPECT_EQ(logic(2).doubt(), Doubt::kDisksLost);
}

TEST_F(MemberTest, AHungDiskHoldsUpOnlyARouterThatMayHaveReplacedAnother) {
  const auto votes_while_disk_2_hangs = [&] {
    for (int turns = 0; turns < 500; ++turns) {
      cluster.pass(2ms);
      injector.converse({process(0), process(1), process(2)}, Hitch::kLastsDiskStalled);
    }
    return logic(0).votes();
  };
  for (int restarts = 0; restarts < 2; ++restarts) {
    injector.crash(process(0), true);
    const std::uint64_t take = press();
    EXPECT_TRUE(votes_while_disk_2_hangs());
    EXPECT_TRUE(cluster.pressed(take).answered);
  }
  // Known bug, and expected to fail: see journal/bug-hung-disk-keeps-a-router-out.md.
  replace(0, {});
  const bool a_new_store_votes = votes_while_disk_2_hangs();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(a_new_store_votes), "a_new_store_votes");
  run(1s);
  EXPECT_TRUE(logic(0).votes());
}

// Its peers close those slots only once they too have committed the new lead.
TEST_F(MemberTest, EachRiseOfTheLeadGetsItsOwnTimeToSettle) {
  const Duration settling = 2 * kLeadMargin;
  process(0)->extra_lead = 1ms;
  EXPECT_FALSE(gives_up_within(settling - 4ms));
  process(0)->extra_lead = 200ms;
  EXPECT_FALSE(gives_up_within(settling - 4ms));
  EXPECT_TRUE(gives_up_within(settling));
}

// A peer that saw the second rise a moment later has settled on the first, and is about to contest those
// slots.
TEST_F(MemberTest, ALaterRiseOfTheLeadPutsOffNoEarlierOne) {
  process(0)->extra_lead = 200ms;
  EXPECT_FALSE(gives_up_within(2 * kLeadMargin - 4ms));
  process(0)->extra_lead = 201ms;
  EXPECT_TRUE(gives_up_within(10ms));
}

TEST_F(MemberTest, AnAnswerWaitsForASecondDisk) {
  const std::uint64_t take = press();
  run_with_one_disk(200ms);
  EXPECT_TRUE(logic(0).state().answers.contains(cluster.pressed(take).key));
  EXPECT_TRUE(on_time(0) && on_time(1) && on_time(2));
  EXPECT_FALSE(cluster.pressed(take).answered);
  run(4ms, {0, 1});
  EXPECT_TRUE(cluster.pressed(take).answered);
}

// That disk may be replaced next, by one that gets only what this router has.
TEST_F(MemberTest, APeersDiskCountsOnlyForTicksCommittedWhenItsReportCame) {
  Report early = report_from(2);
  early.standing.saved = logic(0).committed() + 1000;
  logic(0).receive(cluster.now(), node_of(2), early);
  const std::uint64_t take = press();
  run_with_one_disk(200ms);
  EXPECT_TRUE(logic(0).state().answers.contains(cluster.pressed(take).key));
  EXPECT_FALSE(cluster.pressed(take).answered);
}

TEST_F(MemberTest, AReplacedRouterStopsAtOnce) {
  const ProcessPtr old = process(0);
  const ProcessPtr fresh = cluster.start(0, std::make_shared<Stored>());
  for (int round = 0; round < 30; ++round) {
    cluster.pass(2ms);
    injector.converse(std::vector(cluster.processes()));
  }
  EXPECT_TRUE(old->logic->replaced());
  EXPECT_TRUE(old->logic->airable().empty());
  EXPECT_EQ(old->logic->durable(), kNoTick);
  EXPECT_TRUE(fresh->logic->joined());
}

// A limit, since the desk has lost its note too: journal/limits-with-proofs.md shows why.
TEST_F(MemberTest, KnownBugTwoDisksRolledBackWithinAGenerationLoseATake) {
  const std::array backups{*process(0)->disk, *process(1)->disk};
  const std::uint64_t take = press();
  run(200ms, {0, 1});
  ASSERT_TRUE(cluster.pressed(take).answered);
  cluster.checker().forgive_losses();
  replace(0, backups[0]);
  replace(1, backups[1]);
  restart(2);
  run(1s);
  const bool is_safe = logic(0).needs_order() || has(0, take);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_safe), "is_safe");
}

TEST_F(MemberTest, AllStartAgainIfAStayerLeavesWithTicksThatTheNewcomerCannotVoteOn) {
  restart(2);
  run(200ms);
  ASSERT_TRUE(logic(2).joined());
  const FrameNumber first = logic(2).state().seats[2].first;
  // The others hear how far member 1 has come, but not how the last tick was decided.
  while (logic(1).ledger().next < first) {
    cluster.pass(2ms);
    for (const int member : {2, 1, 0}) {
      for (const Packet& packet : cluster.poll(*process(member))) {
        if (logic(1).ledger().next < first) cluster.deliver(packet, *process(packet.to));
      }
    }
  }
  ASSERT_LT(logic(0).ledger().next, first);
  cluster.pass(30ms);
  for (const Packet& packet : cluster.poll(*process(1))) {
    Report report = decode<Report>(packet.bytes).value();
    report.logs = {};
    logic(packet.to).receive(cluster.now(), node_of(1), report);
  }
  restart(1);
  run(3s);
  for (const int member : {0, 1, 2}) EXPECT_TRUE(logic(member).votes()) << cluster.describe();
}

TEST_F(MemberTest, ReportsThatMakeNoSenseAreCounted) {
  const auto rejected = [&](auto&& spoil) {
    Report report = report_from(1);
    spoil(report);
    const std::uint64_t before = logic(0).counters().bad_reports;
    logic(0).receive(cluster.now(), node_of(1), report);
    return logic(0).counters().bad_reports > before;
  };
  EXPECT_FALSE(rejected([](Report&) {}));
  EXPECT_TRUE(rejected([](Report& report) { report.standing.place = 3; }));
  EXPECT_TRUE(rejected([](Report& report) { report.to = node_of(2); }));
  EXPECT_TRUE(rejected([](Report& report) { report.rate = {25, 1}; }));
  EXPECT_TRUE(rejected([](Report& report) { report.standing.first = kForever; }));
  EXPECT_TRUE(rejected([](Report& report) { report.logs[0].push_back({.ticks = 0}); }));
  EXPECT_TRUE(rejected([](Report& report) { report.logs[0].push_back({.stance = {.voted = 3}}); }));
}

}  // namespace
}  // namespace framelock::schedule::sim
