// A batch is altered on its way to one router, which stands for any bug that makes routers differ if it is
// sealed again, and otherwise for bad memory.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "schedule/batch_seal.h"
#include "schedule/member.h"
#include "support/adopt.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

constexpr Id kOutput{1};
constexpr Id kChosen{20};
constexpr Id kWrong{21};
constexpr Hop kLink{0ms, true};

/// Three members with instant disks and links. The simulator's checker would stop at the difference itself.
class Divergence : public testing::Test {
 protected:
  Divergence() {
    const Era era{1, production.routers, {Ticket{101}, Ticket{102}, Ticket{103}}};
    for (int member = 0; member < kMembers; ++member) {
      start(member, {{.drawn = {era.number, era.tickets[member]}}});
      members[member]->found(era);
    }
    run(1s);
  }

  void start(int member, const Stored& disk = {}) {
    const auto batch_for = [this, member](FrameNumber /*tick*/) {
      return member == owner() ? std::exchange(next_batch, {}) : CommandBatch{};
    };
    members[member].emplace(
        MemberSetup{
            .node = production.routers[member], .random = [this] { return ++draws; }, .batch_for = batch_for},
        disk);
  }

  void take() {
    next_batch.commands = {{{{"anna", ++sequence}, "anna", due(), Take{{{kOutput, {kChosen}}}}}}};
  }

  void run(Duration span) {
    for (const MonoTime end = now + span; now < end;) {
      now += 2ms;
      std::vector<std::pair<int, Report>> reports;
      for (int member = 0; member < kMembers; ++member) {
        if (cut_off[member]) continue;
        Effects effects =
            members[member]->poll(now, {timebase, rate, production, kLeastLead, {kLink, kLink, kLink}});
        if (effects.save) {
          disks[member].add(*effects.save);
          members[member]->saved();
        }
        for (Report& report : effects.reports) reports.emplace_back(member, std::move(report));
      }
      for (auto& [from, report] : reports) {
        const int to = static_cast<int>(report.to) - 1;
        for (StanceRun& run : report.logs[owner()]) {
          if (run.batch.empty() || to != spoiled || !spoil) continue;
          spoil(run.batch);
          if (reseals) run.batch = sealed(std::move(run.batch));
        }
        // To member 1, it seems to be several ticks behind, so its checksums say nothing of the take.
        if (is_third_late && from == 2 && to == 1) report.standing.next -= 20;
        if (!cut_off[to]) members[to]->receive(now, production.routers[from], report);
      }
      for (int member = 0; member < kMembers; ++member) {
        const bool airs = members[member]->airable().contains(due());
        off_air[member] |= !airs;
        aired_wrong |= airs && camera(member, due()) == kWrong;
        answered_wrong |=
            camera(member) == kWrong && members[member]->durable() >= members[member]->state().changed;
      }
    }
  }

  static void change_camera(Buffer& bytes) {
    auto batch = decode<CommandBatch>(bytes).value();
    if (batch.commands.empty()) return;
    std::get<Take>(batch.commands.at(0).command.action).changes[kOutput] = {kWrong};
    bytes = encode(batch);
  }

  /// As bad memory would, it leaves the seal as it was.
  static void flip_camera(Buffer& bytes) {
    const Buffer plain = encode(decode<CommandBatch>(bytes).value());
    Buffer wrong = plain;
    change_camera(wrong);
    ASSERT_EQ(wrong.size(), plain.size());
    std::ranges::copy(wrong, bytes.begin());
  }

  void spoil_cut(int member, FrameNumber frame) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
    const_cast<ScheduleState&>(members[member]->state()).outputs.at(kOutput).cuts.at(frame).cameras = {
        kWrong};
  }

  FrameNumber book(FrameNumber frames_ahead) {
    const FrameNumber frame = due() + frames_ahead;
    next_batch.commands = {
        {{{"anna", ++sequence}, "anna", due(), Take{{{kOutput, {kChosen}}}, frame, frame, true}}}};
    run(500ms);
    return frame;
  }

  void take_spoiled(std::function<void(Buffer&)> how) {
    off_air = {};
    spoil = std::move(how);
    take();
    run(200ms);
    spoil = nullptr;
  }

  int owner() const { return 1 - spoiled; }
  FrameNumber due() const { return production.first_due_from(rate, timebase.show(now)); }
  Id camera(int member, FrameNumber frame = kForever) const {
    const OutputState* output = lookup(members[member]->state().outputs, kOutput);
    return output == nullptr ? Id{} : cut_in_force(output->cuts, frame)->second.cameras.at(0);
  }
  bool is_well(int member) const {
    return members[member]->airable().contains(due()) && members[member]->votes() &&
           camera(member) == kChosen;
  }

  Rate rate;
  Production production{.routers = {Id{1}, Id{2}, Id{3}}, .delay = 200ms};
  MonoTime now{1h};
  Timebase timebase{.locked = true, .mono_origin = now, .show_origin = ShowTime(1'800'000'000s)};
  PerMember<std::optional<Member>> members;
  PerMember<Stored> disks;
  CommandBatch next_batch{.adopt = adopt_of({{kOutput, {Id{10}}}})};
  std::uint64_t sequence = 0;
  std::uint64_t draws = 0;
  std::function<void(Buffer&)> spoil;
  bool reseals = true;
  int spoiled = 1;
  PerMember<bool> cut_off{};
  PerMember<bool> off_air{};
  bool is_third_late = false;
  bool aired_wrong = false;
  bool answered_wrong = false;
};

TEST_F(Divergence, TheOddOneOutLeavesTheAirAndRejoinsWhileTheOthersCarryOn) {
  take_spoiled(change_camera);
  run(1s);
  EXPECT_EQ(off_air, (PerMember<bool>{false, true, false}));
  EXPECT_FALSE(aired_wrong);
  for (int member = 0; member < kMembers; ++member) {
    EXPECT_TRUE(is_well(member));
    EXPECT_EQ(members[member]->counters().divergences, member == 1 ? 1 : 0);
  }
}

TEST_F(Divergence, TheOddOneOutGivesNoAnswerWhileTheThirdsWordIsOnItsWay) {
  spoil = change_camera;
  take();
  is_third_late = true;
  run(200ms);
  ASSERT_EQ(camera(1), kWrong);
  EXPECT_FALSE(answered_wrong);
}

TEST_F(Divergence, KnownBugOneThatComputesWronglyAirsNoWrongCutWhileTheThirdsWordIsOnItsWay) {
  spoil = change_camera;
  take();
  is_third_late = true;
  run(400ms);
  ASSERT_EQ(camera(0), kChosen);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(aired_wrong), "aired_wrong");
}

TEST_F(Divergence, ABookingThatBadMemoryChangesIsFoundAsItFallsDueAndNeverConfirmed) {
  const FrameNumber frame = book(50);
  spoil_cut(1, frame);
  for (int step = 0; step < 1000; ++step) {
    run(2ms);
    ASSERT_FALSE(camera(1) == kWrong && members[1]->confirmed() >= frame);
  }
  for (int member = 0; member < kMembers; ++member) EXPECT_TRUE(is_well(member));
}

TEST_F(Divergence, ABatchWithABrokenSealNeverAirsAndIsFetchedAgain) {
  reseals = false;
  spoil = flip_camera;
  take();
  is_third_late = true;
  run(400ms);
  ASSERT_EQ(camera(0), kChosen);
  spoil = nullptr;
  is_third_late = false;
  run(1s);
  EXPECT_FALSE(aired_wrong);
  for (int member = 0; member < kMembers; ++member) EXPECT_TRUE(is_well(member));
  EXPECT_EQ(members[1]->counters().divergences, 0);
}

TEST_F(Divergence, ABatchWithABrokenSealStartsNoDisputeWithTheThirdAway) {
  cut_off[2] = true;
  run(500ms);
  reseals = false;
  take_spoiled(flip_camera);
  run(1s);
  EXPECT_FALSE(aired_wrong);
  for (const int member : {0, 1}) EXPECT_TRUE(members[member]->airable().contains(due()));
  EXPECT_EQ(camera(0), camera(1));
}

TEST_F(Divergence, ABatchThatChangesWhileItWaitsIsNeverApplied) {
  take();
  BatchBytes waiting;
  for (int step = 0; step < 100 && !waiting; ++step) {
    run(2ms);
    members[0]->for_each_uncommitted_batch(
        [&](FrameNumber /*tick*/, const BatchBytes& batch) { waiting = batch; });
  }
  ASSERT_NE(waiting, nullptr);
  flip_camera(const_cast<Buffer&>(*waiting));  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  run(2s);
  EXPECT_FALSE(aired_wrong);
  EXPECT_EQ(members[0]->counters().memory_faults, 1);
  for (int member = 0; member < kMembers; ++member) EXPECT_TRUE(is_well(member));
}

TEST_F(Divergence, ABookingThatBadMemoryChangesNeverAirsWhateverComesFirst) {
  // It falls due, or a take is applied over it, or it only lies there.
  for (std::uint64_t faults = 1; faults <= 3; ++faults) {
    const FrameNumber frame = book(faults == 1 ? 30 : 10'000 + static_cast<FrameNumber>(faults));
    spoil_cut(1, frame);
    if (faults == 2) take();
    run(faults == 3 ? 1100ms : 100ms);
    EXPECT_EQ(members[1]->counters().memory_faults, faults);
    run(2s);
    EXPECT_EQ(camera(1, frame), kChosen);
    EXPECT_TRUE(is_well(1));
  }
  EXPECT_FALSE(aired_wrong);
}

TEST_F(Divergence, BadMemoryIsNoPartOfAStartWithARestartedPeer) {
  for (int member = 0; member < kMembers; ++member) {
    const FrameNumber frame = book(10'000);
    spoil_cut(member, frame);
    start((member + 1) % kMembers, disks[(member + 1) % kMembers]);
    run(5s);
    for (int each = 0; each < kMembers; ++each) {
      EXPECT_TRUE(is_well(each));
      EXPECT_EQ(camera(each, frame), kChosen);
    }
  }
}

TEST_F(Divergence, TwoThatDifferAirAndAnswerNothingUntilTheThirdSaysWhichIsRight) {
  cut_off[2] = true;
  run(500ms);
  take_spoiled(change_camera);
  run(1s);
  for (const int member : {0, 1}) {
    EXPECT_TRUE(members[member]->in_dispute() && members[member]->votes() &&
                members[member]->airable().empty());
    EXPECT_EQ(members[member]->durable(), kNoTick);
  }
  EXPECT_FALSE(aired_wrong);
  cut_off[2] = false;
  run(2s);
  for (int member = 0; member < kMembers; ++member) EXPECT_TRUE(is_well(member));
}

TEST_F(Divergence, AThirdThatHasRestartedEndsADisputeToo) {
  cut_off[2] = true;
  run(500ms);
  take_spoiled(change_camera);
  start(2);
  cut_off[2] = false;
  run(3s);
  for (int member = 0; member < kMembers; ++member) {
    EXPECT_TRUE(members[member]->airable().contains(due()) && members[member]->votes());
    EXPECT_EQ(camera(member), camera(0));
  }
}

// Expected to fail. See journal/bug-diverged-router-answers.md.
TEST_F(Divergence, KnownBugAThirdThatHasRestartedSidesWithTheOneThatIsRight) {
  spoiled = 0;
  cut_off[2] = true;
  run(500ms);
  take_spoiled(change_camera);
  start(2);
  cut_off[2] = false;
  run(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(camera(2), kChosen), "kChosen");
}

TEST_F(Divergence, ABatchThatDoesNotDecodeStopsOnlyTheRouterThatCannotReadIt) {
  take_spoiled([](Buffer& bytes) { bytes.push_back(0); });
  run(2s);
  EXPECT_TRUE(members[1]->stopped() && members[1]->airable().empty());
  EXPECT_EQ(off_air, (PerMember<bool>{false, true, false}));
  start(1);
  run(1s);
  EXPECT_TRUE(is_well(1));
}

TEST(Ledger, ADiskWithABatchThatDoesNotDecodeIsDamagedAndNotEmpty) {
  Ledger ledger;
  ledger.begin({.number = 1}, 100);
  const CommittedTick tick{100, {Buffer{0xff}}};
  EXPECT_FALSE(Ledger::restore({.snapshot = encode(ledger), .ticks = {encode(tick)}}));
  EXPECT_TRUE(Ledger::restore({}));
}

}  // namespace
}  // namespace framelock::schedule
