// A batch is altered on its way to one router, which stands for any bug or bad memory that makes routers
// differ.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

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
        if (effects.save) members[member]->saved();
        for (Report& report : effects.reports) reports.emplace_back(member, std::move(report));
      }
      for (auto& [from, report] : reports) {
        const int to = static_cast<int>(report.to) - 1;
        for (StanceRun& run : report.logs[owner()]) {
          if (!run.batch.empty() && to == spoiled && spoil) spoil(run.batch);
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
  CommandBatch next_batch{.adopt = adopt_of({{kOutput, {Id{10}}}})};
  std::uint64_t sequence = 0;
  std::uint64_t draws = 0;
  std::function<void(Buffer&)> spoil;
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

TEST_F(Divergence, KnownBugTheOddOneOutAirsNoWrongCutWhileTheThirdsWordIsOnItsWay) {
  spoil = change_camera;
  take();
  is_third_late = true;
  run(400ms);
  ASSERT_EQ(camera(0), kChosen);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(aired_wrong), "aired_wrong");
}

TEST_F(Divergence, ABookingThatBadMemoryChangesIsFoundAsItFallsDueAndNeverConfirmed) {
  const FrameNumber frame = due() + 50;
  next_batch.commands = {{{{"anna", 1}, "anna", due(), Take{{{kOutput, {kChosen}}}, frame, frame, true}}}};
  run(500ms);
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  const_cast<ScheduleState&>(members[1]->state()).outputs.at(kOutput).cuts.at(frame).cameras = {kWrong};
  for (int step = 0; step < 1000; ++step) {
    run(2ms);
    ASSERT_FALSE(camera(1) == kWrong && members[1]->confirmed() >= frame);
  }
  for (int member = 0; member < kMembers; ++member) EXPECT_TRUE(is_well(member));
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
