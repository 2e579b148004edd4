#include "schedule/cold_start.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "schedule/membership.h"
#include "wire/codec.h"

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

Offer as_migrated(Ledger ledger) {
  ledger.origin = kOriginOfOlderFormats;
  return {std::move(ledger)};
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

TEST(ColdStart, EachUpgradedShowDrawsItsOwnOrigin) {
  const Offer migrated = as_migrated(kShow);
  Ledger show = open_generation({migrated, migrated, migrated}, kFresh, {}, kNow - 100).ledger;
  Ledger rehearsal = open_generation({migrated, migrated, migrated}, {{{600, 4, 0}}}, {}, kNow - 200).ledger;
  ++show.next;
  ++rehearsal.next;
  EXPECT_NE(show.origin, rehearsal.origin);
  for (const Offer& odd : {Offer{rehearsal}, migrated}) {
    const Opening opening = open({{{show}, {show}, odd}});
    EXPECT_EQ(opening.doubt, Doubt::kNone);
    EXPECT_EQ(opening.ledger.origin, show.origin);
  }
}

TEST(ColdStart, AnUpgradeNeedsNoOrderAfterStartsThatWereCutShort) {
  const Offer old = as_migrated(kShow);
  const auto begun = [&](std::uint64_t starts) {
    return Offer{open_generation({old, old, old}, {{{starts, 1, 0}}}, {}, kNow - 100).ledger};
  };
  for (const PerMember<Offer>& offers : {PerMember<Offer>{old, old, as_migrated(begun(3).ledger)},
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
  Offer removed{with_booking(kShow, kNow - 100), Custody::kRemoved};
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
  const Offer locked{kShow, Custody::kSuccessor};
  EXPECT_EQ(open({locked, locked, locked}).doubt, Doubt::kRemoved);
  Offer ended = locked;
  ended.ledger.state.outputs.at(kOutput).locked_by.clear();
  const Opening afresh = open({ended, ended, ended});
  EXPECT_EQ(afresh.doubt, Doubt::kRenamed);
  EXPECT_TRUE(afresh.ledger.state.outputs.empty());
  EXPECT_EQ(on_air(open({Offer{ended.ledger}, ended, {}})), camera(2)) << "one disk has run it since";
}

// Expected to fail: journal/bug-upgraded-shows-share-an-origin.md shows why.
TEST(KnownBug, ARehearsalThatBeganOnACopyOfTheStoresLosesToTwoOfTheShowsDisks) {
  const Ledger rehearsal = show_of(kShow.origin, 3, kNow - 1000, 4);
  const Opening opening = open({{{kShow}, {kShow}, {rehearsal}}});
  EXPECT_EQ(opening.doubt, Doubt::kDisksLost);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(on_air(opening), camera(2)), "on_air");
}

/// Three memberships that hear each other at once, on disks that hold `kShow`.
class NewLayers : public testing::Test {
 protected:
  void start(PerMember<bool> has_new_layers) {
    for (int self = 0; self < kMembers; ++self) {
      const bool loses = has_new_layers[self];
      routers.emplace_back(self, kShow.generation,
                           Life{.random = [] { return 1; },
                                .would_lose = [loses](const ScheduleState& /*state*/) { return loses; }});
    }
    talk();
  }

  Standing standing(int self) const {
    Standing standing{.firm = true,
                      .origin = ledgers[self].origin,
                      .generation = ledgers[self].generation,
                      .next = ledgers[self].next};
    routers[self].describe(standing);
    return standing;
  }

  void talk() {
    for (int turn = 0; turn < 10 * kMembers; ++turn) {
      const int self = turn % kMembers;
      Membership& router = routers[self];
      for (const int peer : peers_of(self)) {
        const Report report{.from = static_cast<std::uint8_t>(peer),
                            .standing = standing(peer),
                            .ledger = encode(ledgers[peer])};
        if (router.admit(report, ledgers[self].origin)) router.note(report);
      }
      if (!router.starting() && router.must_freeze(standing(self))) router.freeze();
      if (!router.starting()) continue;
      router.offer_first(kNow);
      if (const auto entry = router.enter(standing(self), ledgers[self])) ledgers[self] = entry->ledger;
    }
  }

  bool have_all_begun() const { return std::ranges::none_of(routers, &Membership::starting); }

  std::vector<Membership> routers;
  PerMember<Ledger> ledgers{kShow, kShow, kShow};
};

TEST_F(NewLayers, OneRouterOnTheOldFileIsNoOrder) {
  start({true, true, false});
  for (const int self : {0, 1}) {
    EXPECT_TRUE(routers[self].starting());
    EXPECT_EQ(routers[self].doubt(), Doubt::kFileLoses);
  }
  routers[0].give_order();
  talk();
  EXPECT_TRUE(have_all_begun());
}

TEST_F(NewLayers, AnOrderToOneRouterStartsAll) {
  start({true, true, true});
  EXPECT_TRUE(std::ranges::all_of(routers, &Membership::starting));
  routers[1].give_order();
  talk();
  EXPECT_TRUE(have_all_begun());
}

TEST_F(NewLayers, OneRouterOnTheNewFileHoldsNobodyUp) {
  start({true, false, false});
  EXPECT_TRUE(have_all_begun());
}

}  // namespace
}  // namespace framelock::schedule
