#include "schedule/cold_start.h"

#include <gtest/gtest.h>

#include "migration/origins.h"

namespace framelock::schedule {
namespace {

constexpr FrameNumber kNow = 90'000'000'000;
constexpr FrameNumber kHour = FrameNumber{50} * 3600;
const Id kOutput = id_of("p/out");
const Generation kFresh{.number = 500};

Id camera(int number) { return id_of("v/cam" + std::to_string(number)); }

/// A show that began at `first`, cut to that camera at once, and has a lock.
Ledger show_of(std::uint32_t origin, std::uint64_t starts, FrameNumber first, int on_air) {
  Ledger ledger;
  ledger.begin(migration::with_origin({.number = starts}, origin), first);
  OutputState& output = ledger.state.outputs[kOutput];
  output.cuts = {{0, {{camera(1)}}}, {first + 5, {{camera(on_air)}, {"anna", 1}}}};
  output.locked_by = "anna";
  ledger.state.commands = 2;
  ledger.next = first + 10;
  return ledger;
}

Ledger with_booking(Ledger ledger, FrameNumber frame) {
  ledger.state.outputs.at(kOutput).cuts[frame] = {.cameras = {camera(9)}, .id = {"anna", 2}, .exact = true};
  return ledger;
}

const Cuts& cuts_of(const Ledger& ledger) { return ledger.state.outputs.at(kOutput).cuts; }
Id on_air(const Ledger& ledger) { return cut_in_force(cuts_of(ledger), ledger.next)->second.cameras[0]; }

/// The order of the disks never matters.
void expect_choice(const PerMember<Ledger>& disks, int chosen_camera) {
  PerMember<const Ledger*> ledgers{};
  std::ranges::transform(disks, ledgers.begin(), [](const Ledger& disk) { return &disk; });
  do {
    EXPECT_EQ(on_air(migration::choose_ledger(ledgers)), camera(chosen_camera));
  } while (std::ranges::next_permutation(ledgers).found);
}

const Ledger kShow = show_of(7, 2, kNow - kHour, 2);

TEST(MigratedLedgers, AnotherShowsLosesToTwoThatAgree) {
  for (const FrameNumber ran : {kNow - 2 * kHour, kNow + kHour})
    expect_choice({kShow, show_of(7, 1, kNow - 3 * kHour, 3), show_of(8, 99, ran, 4)}, 2);
}

TEST(MigratedLedgers, OfOneShowGoByGenerationAndThenByTick) {
  expect_choice({kShow, kShow, show_of(7, 3, kNow - 2 * kHour, 3)}, 3);
  expect_choice({kShow, kShow, show_of(7, 2, kNow, 4)}, 4);
}

TEST(MigratedLedgers, OneThatHasRunBeatsThoseThatHaveNot) {
  Ledger unused;
  unused.begin(migration::with_origin({.number = 99}, 8), kNow);
  expect_choice({kShow, {}, {}}, 2);
  expect_choice({kShow, unused, {}}, 2);
}

TEST(MigratedLedgers, WaitForAnOrderUnlessAllWereStoppedTogether) {
  const Ledger later = show_of(7, 3, kNow - 1000, 4);
  const Ledger foreign = show_of(8, 1, kNow - 1000, 4);
  const Ledger empty;
  EXPECT_TRUE(migration::may_be_mixed(std::array{&kShow, &kShow, &later}));
  EXPECT_TRUE(migration::may_be_mixed(std::array{&kShow, &kShow, &foreign}));
  EXPECT_TRUE(migration::may_be_mixed(std::array{&kShow, &empty, &foreign}));
  EXPECT_TRUE(migration::may_be_mixed(std::array{&kShow, &later, &later}));
  EXPECT_TRUE(migration::may_be_mixed(std::array{&kShow, &empty, &later}));
  Ledger longer = kShow;
  longer.next += longer.state.rate.frames_in(10s);
  EXPECT_FALSE(migration::may_be_mixed(std::array<const Ledger*, 3>{&kShow, &empty, &longer}));
  ++longer.next;
  EXPECT_TRUE(migration::may_be_mixed(std::array<const Ledger*, 3>{&kShow, &kShow, &longer}));
  EXPECT_FALSE(migration::may_be_mixed(std::array{&empty, &empty, &empty}));
}

TEST(ColdStart, ANewRateKeepsCamerasLocksAndTheTimesOfBookings) {
  for (const Rate rate : {Rate{25, 1}, Rate{60'000, 1001}}) {
    const FrameNumber first = rate.frame_from(Rate{}.capture(kNow));
    Ledger ledger = with_booking(kShow, kNow + kHour);
    EXPECT_FALSE(begin_generation(ledger, kFresh, rate, first));
    EXPECT_EQ(ledger.first, first);
    EXPECT_EQ(ledger.state.rate, rate);
    EXPECT_EQ(on_air(ledger), camera(2));
    EXPECT_EQ(ledger.state.outputs.at(kOutput).locked_by, "anna");
    EXPECT_EQ(cuts_of(ledger).rbegin()->first, rate.frame_from(Rate{}.capture(kNow + kHour)));
  }
}

TEST(ColdStart, OnlyAScheduleThatIsFarAheadIsWoundBack) {
  Ledger ahead = with_booking(show_of(7, 2, kNow + kHour, 2), kNow + 2 * kHour);
  ahead.state.outputs.at(kOutput).cuts[ahead.next + 3] = {{camera(3)}, {"anna", 3}};
  Ledger far = ahead;
  EXPECT_TRUE(begin_generation(far, kFresh, {}, kNow));
  EXPECT_EQ(far.first, kNow);
  EXPECT_EQ(on_air(far), camera(3));
  EXPECT_EQ(cuts_of(far).size(), 2);
  EXPECT_TRUE(cuts_of(far).contains(kNow + 2 * kHour));

  Ledger little = ahead;
  EXPECT_FALSE(begin_generation(little, kFresh, {}, ahead.next - 100));
  EXPECT_EQ(little.first, ahead.next);
}

}  // namespace
}  // namespace framelock::schedule
