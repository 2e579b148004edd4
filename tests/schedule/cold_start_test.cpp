#include "schedule/cold_start.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "wire/codec.h"

namespace framelock::schedule {
namespace {

constexpr FrameNumber kNow = 90'000'000'000;
constexpr FrameNumber kHour = FrameNumber{50} * 3600;
const Id kOutput = id_of("p/out");
const Generation kFresh{.number = 500};

Id camera(int number) { return id_of("v/cam" + std::to_string(number)); }

/// A show that began at `first`, cut to that camera at once, and has a lock.
Ledger show_of(Origin origin, std::uint64_t starts, FrameNumber first, int on_air) {
  Ledger ledger{.origin = origin};
  ledger.begin({.number = starts}, first);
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

/// It has no ticket, as after an upgrade. founding_test.cpp has those that do.
struct Disk {
  Ledger ledger;
  Custody custody = Custody::kKept;
};

Opening open_as(const PerMember<Disk>& disks, const Generation& fresh, Rate rate, FrameNumber first) {
  std::vector<Offer> offers;
  for (const Disk& disk : disks)
    offers.push_back({.terms = {.custody = disk.custody}, .ledger = &disk.ledger});
  return open_generation(offers, false, fresh, rate, first);
}

Disk as_migrated(Ledger ledger) {
  ledger.origin = kOriginOfOlderFormats;
  return {std::move(ledger)};
}

/// The order of the disks never matters.
Opening open(PerMember<Disk> offers, Rate rate = {}, FrameNumber first = kNow) {
  Opening opening = open_as(offers, kFresh, rate, first);
  for (int turns = 1; turns < kMembers; ++turns) {
    std::rotate(offers.begin(), offers.begin() + 1, offers.end());
    const Opening turned = open_as(offers, kFresh, rate, first);
    EXPECT_EQ(turned.doubt, opening.doubt);
    EXPECT_EQ(turned.ledger.origin, opening.ledger.origin);
  }
  return opening;
}

const Cuts& cuts_of(const Opening& opening) { return opening.ledger.state.outputs.at(kOutput).cuts; }
Id on_air(const Opening& opening) {
  return cut_in_force(cuts_of(opening), opening.ledger.first)->second.cameras[0];
}

const Ledger kShow = show_of(7, 2, kNow - kHour, 2);

TEST(ColdStart, AnotherShowsDiskLosesToTwoThatAgree) {
  for (const FrameNumber ran : {kNow - 2 * kHour, kNow + kHour}) {
    const Opening opening = open({{{kShow}, {kShow}, {show_of(8, 99, ran, 4)}}});
    EXPECT_EQ(opening.doubt, Doubt::kNone);
    EXPECT_EQ(on_air(opening), camera(2));
    EXPECT_EQ(opening.ledger.first, kNow);
  }
}

TEST(ColdStart, TwoDisksOfAnEarlierShowNeedAnOrder) {
  const Ledger rehearsal = show_of(8, 99, kNow - 2 * kHour, 4);
  EXPECT_EQ(open({{{kShow}, {rehearsal}, {rehearsal}}}).doubt, Doubt::kLaterShow);
  EXPECT_EQ(open({{{kShow}, {rehearsal}, {}}}).doubt, Doubt::kDisksLost);
}

TEST(ColdStart, ALoneNewerDiskNeedsAnOrderOnlyIfItsGenerationRan) {
  Ledger newer = kShow;
  newer.begin({.number = 3}, kNow - 1000);
  EXPECT_EQ(open({{{kShow}, {kShow}, {newer}}}).doubt, Doubt::kNone);
  ++newer.next;
  EXPECT_EQ(open({{{kShow}, {kShow}, {newer}}}).doubt, Doubt::kDisksLost);
  EXPECT_EQ(open({{{kShow}, {newer}, {newer}}}).doubt, Doubt::kNone);
}

TEST(ColdStart, EachUpgradedShowDrawsItsOwnOrigin) {
  const Disk migrated = as_migrated(kShow);
  Ledger show = open_as({migrated, migrated, migrated}, kFresh, {}, kNow - 100).ledger;
  Ledger rehearsal = open_as({migrated, migrated, migrated}, {.number = 600}, {}, kNow - 200).ledger;
  ++show.next;
  ++rehearsal.next;
  EXPECT_NE(show.origin, rehearsal.origin);
  for (const Disk& odd : {Disk{rehearsal}, migrated}) {
    const Opening opening = open({{{show}, {show}, odd}});
    EXPECT_EQ(opening.doubt, Doubt::kNone);
    EXPECT_EQ(opening.ledger.origin, show.origin);
  }
}

TEST(ColdStart, AnUpgradeNeedsNoOrderAfterStartsThatWereCutShort) {
  const Disk old = as_migrated(kShow);
  const auto begun = [&](std::uint64_t starts) {
    return Disk{open_as({old, old, old}, {.number = starts}, {}, kNow - 100).ledger};
  };
  for (const PerMember<Disk>& offers : {PerMember<Disk>{old, old, as_migrated(begun(3).ledger)},
                                        {old, old, as_migrated(show_of(7, 1, kNow - 2 * kHour, 4))},
                                        {old, old, begun(3)},
                                        {old, begun(3), begun(3)},
                                        {old, begun(3), begun(4)},
                                        {old, begun(3), {}}}) {
    const Opening opening = open(offers);
    EXPECT_EQ(opening.doubt, Doubt::kNone);
    EXPECT_EQ(on_air(opening), camera(2));
  }
}

TEST(ColdStart, EmptyDisksAreAFirstStartOnlyIfNoneKnowsBetter) {
  EXPECT_EQ(open({}).doubt, Doubt::kNone);
  EXPECT_NE(open({}).ledger.origin, kNoOrigin);
  for (const auto& [custody, doubt] : {std::pair(Custody::kLost, Doubt::kDisksLost),
                                       {Custody::kElsewhere, Doubt::kMoved},
                                       {Custody::kSuccessor, Doubt::kRenamed}}) {
    EXPECT_EQ(open({{{}, {}, {{}, custody}}}).doubt, doubt);
    EXPECT_EQ(open({{{kShow}, {kShow}, {{}, custody}}}).doubt, Doubt::kNone);
  }
}

TEST(ColdStart, AProductionThatWasRemovedBeginsAfresh) {
  Disk removed{with_booking(kShow, kNow - 100), Custody::kRemoved};
  EXPECT_EQ(open({removed, removed, {removed.ledger}}).doubt, Doubt::kRemoved) << "it has a lock";
  removed.ledger.state.outputs.at(kOutput).locked_by.clear();
  const Opening opening = open({removed, removed, {removed.ledger}});
  EXPECT_EQ(opening.doubt, Doubt::kNone);
  EXPECT_TRUE(opening.ledger.state.outputs.empty());
  EXPECT_EQ(on_air(open({removed, {removed.ledger}, {removed.ledger}})), camera(9)) << "one router's slip";
}

TEST(ColdStart, OnlyAnOrderBringsBackWhatWasSetAsideAndNothingIsLoggedForIt) {
  const Ledger booked = with_booking(with_booking(kShow, kNow - 100), kNow + kHour);
  for (const auto& [custody, doubt] :
       {std::pair(Custody::kRemoved, Doubt::kRemoved), {Custody::kElsewhere, Doubt::kMoved}}) {
    const Opening opening = open({{{booked, custody}, {booked, custody}, {booked, custody}}});
    EXPECT_EQ(opening.doubt, doubt);
    ASSERT_EQ(cuts_of(opening).size(), 2);
    EXPECT_EQ(cuts_of(opening).begin()->first, 0);
    EXPECT_EQ(cuts_of(opening).rbegin()->first, kNow + kHour);
  }
}

TEST(ColdStart, ANewRateKeepsCamerasLocksAndTheTimesOfBookings) {
  const Ledger booked = with_booking(kShow, kNow + kHour);
  for (const Rate rate : {Rate{25, 1}, Rate{60'000, 1001}}) {
    const FrameNumber first = rate.frame_from(Rate{}.capture(kNow));
    const Opening opening = open({{{booked}, {booked}, {booked}}}, rate, first);
    EXPECT_EQ(opening.doubt, Doubt::kNone);
    EXPECT_EQ(opening.ledger.first, first);
    EXPECT_EQ(opening.ledger.state.rate, rate);
    EXPECT_EQ(on_air(opening), camera(2));
    EXPECT_EQ(opening.ledger.state.outputs.at(kOutput).locked_by, "anna");
    EXPECT_EQ(cuts_of(opening).rbegin()->first, rate.frame_from(Rate{}.capture(kNow + kHour)));
  }
}

TEST(ColdStart, AScheduleThatIsFarAheadIsWoundBackOnlyByAnOrder) {
  Ledger ahead = with_booking(show_of(7, 2, kNow + kHour, 2), kNow + 2 * kHour);
  ahead.state.outputs.at(kOutput).cuts[ahead.next + 3] = {{camera(3)}, {"anna", 3}};
  const Opening opening = open({{{ahead}, {ahead}, {ahead}}});
  EXPECT_EQ(opening.doubt, Doubt::kAhead);
  EXPECT_EQ(opening.ledger.first, kNow);
  EXPECT_EQ(on_air(opening), camera(3));
  EXPECT_EQ(cuts_of(opening).size(), 2);
  EXPECT_TRUE(cuts_of(opening).contains(kNow + 2 * kHour));

  const Opening little = open({{{ahead}, {ahead}, {ahead}}}, {}, ahead.next - 100);
  EXPECT_EQ(little.doubt, Doubt::kNone);
  EXPECT_EQ(little.ledger.first, ahead.next);
  EXPECT_EQ(open({{{ahead}, {}, {}}}).ledger.first, ahead.next) << "that order is for something else";
}

TEST(ColdStart, ASuccessorWakesItsOwnOldScheduleOnlyByAnOrderThatSaysSo) {
  const Disk locked{kShow, Custody::kSuccessor};
  EXPECT_EQ(open({locked, locked, locked}).doubt, Doubt::kRemoved);
  Disk ended = locked;
  ended.ledger.state.outputs.at(kOutput).locked_by.clear();
  const Opening afresh = open({ended, ended, ended});
  EXPECT_EQ(afresh.doubt, Doubt::kRenamed);
  EXPECT_TRUE(afresh.ledger.state.outputs.empty());
  EXPECT_EQ(on_air(open({Disk{ended.ledger}, ended, {}})), camera(2)) << "one disk has run it since";
}

// Expected to fail: journal/bug-upgraded-shows-share-an-origin.md shows why.
TEST(KnownBug, ARehearsalThatBeganOnACopyOfTheStoresLosesToTwoOfTheShowsDisks) {
  const Ledger rehearsal = show_of(kShow.origin, 3, kNow - 1000, 4);
  const Opening opening = open({{{kShow}, {kShow}, {rehearsal}}});
  EXPECT_EQ(opening.doubt, Doubt::kDisksLost);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(on_air(opening), camera(2)), "on_air");
}

}  // namespace
}  // namespace framelock::schedule
