#include "schedule/cold_start.h"

#include <gtest/gtest.h>

namespace framelock::schedule {
namespace {

constexpr FrameNumber kNow = 90'000'000'000;
constexpr FrameNumber kHour = FrameNumber{50} * 3600;
const Id kOutput = id_of("p/out");
const Generation kFresh{{{500, 1, 0}, {500, 2, 0}, {500, 3, 0}}};

Id camera(int number) { return id_of("v/cam" + std::to_string(number)); }

/// A show that began at `first`, cut to that camera at once, and has a lock.
Ledger show_of(Origin origin, std::uint64_t starts, FrameNumber first, int on_air) {
  Ledger ledger{.origin = origin};
  ledger.begin({{{starts, 1, 0}}}, first);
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

/// The order of the disks never matters.
Opening open(PerMember<Offer> offers, Rate rate = {}, FrameNumber first = kNow) {
  Opening opening = open_generation(offers, kFresh, rate, first);
  for (int turns = 1; turns < kMembers; ++turns) {
    std::rotate(offers.begin(), offers.begin() + 1, offers.end());
    const Opening turned = open_generation(offers, kFresh, rate, first);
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
  newer.begin({{{3, 1, 0}}}, kNow - 1000);
  EXPECT_EQ(open({{{kShow}, {kShow}, {newer}}}).doubt, Doubt::kNone);
  ++newer.next;
  EXPECT_EQ(open({{{kShow}, {kShow}, {newer}}}).doubt, Doubt::kDisksLost);
  EXPECT_EQ(open({{{kShow}, {newer}, {newer}}}).doubt, Doubt::kNone);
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
  const Offer removed{with_booking(kShow, kNow - 100), Custody::kRemoved};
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

}  // namespace
}  // namespace framelock::schedule
