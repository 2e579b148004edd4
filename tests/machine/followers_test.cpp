// An output that follows another shows what that one shows, unless it is locked or cut by itself.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "machine/fixture.h"
#include "schedule/followers.h"

namespace framelock {
namespace {

constexpr Id kLeader = kOut1;
constexpr Id kFollower = kOut2;
constexpr Id kBars = camera(50);
constexpr Id kFrench = camera(60);
constexpr FrameNumber kBooked = kStart + 9000;

/// A split screen and its follower, each with a sound level.
struct Pair : Machine {
  const Changes initial{{kLeader, {camera(1), camera(2), kFollow}},
                        {kFollower, {camera(1), camera(2), kFollow}}};

  Pair() { adopt(initial, kStart - 100); }

  void adopt_leaders(const std::map<Id, Id>& leaders) {
    Adopt next = adopt_of(initial, tick, state.adoption.version + 1);
    next.leaders = leaders;
    apply_slot(state, tick, 0, {.adopt = next});
  }

  /// With what a desk adds.
  JudgedCommand through_desk(const std::string& sender, Action action) {
    JudgedCommand made = judged(sender, std::move(action));
    Command& command = made.command;
    command.version = state.adoption.version;
    auto* take = std::get_if<Take>(&command.action);
    if (take != nullptr && take->changes.contains(kLeader)) {
      Sources pictures = take->changes.at(kLeader);
      if (!pictures.empty()) pictures.resize(2);
      if (!take->changes.emplace(kFollower, pictures).second) command.named_followers = {kFollower};
      command.leaders = {{kFollower, kLeader}};
    }
    if (std::holds_alternative<Lock>(command.action)) command.leaders = {{kFollower, kLeader}};
    return made;
  }
  Answer give(const std::string& sender, Action action) {
    return apply(through_desk(sender, std::move(action)));
  }
  Answer must(const std::string& sender, Action action) {
    Answer answer = give(sender, std::move(action));
    EXPECT_EQ(answer.result, Result::kAck) << explain(answer.reason);
    tick += 20;
    return answer;
  }
  void lock_on_bars() {
    must("ben", Take{{{kFollower, {kBars, kBars}}}});
    must("ben", Lock{kFollower});
  }
  Sources shown(Id output, FrameNumber frame) const {
    return cut_in_force(state.outputs.at(output).cuts, frame)->second.cameras;
  }
};

Take booking(Id output, Sources sources) { return {{{output, std::move(sources)}}, kBooked, kBooked, true}; }

struct Follower : testing::Test, Pair {};

TEST_F(Follower, KeepsABookingThatOnlyBorrowedACameraWhichIsRemoved) {
  adopt_leaders({{kFollower, kLeader}});
  must("anna", Take{{{kLeader, {camera(1), camera(3)}}}});
  must("ben", Take{{{kFollower, {kBars, kBars}}}});
  must(
      "anna",
      Take{{{kLeader, {camera(7), kNotNamed}}, {kFollower, {camera(8), kNotNamed}}}, kBooked, kBooked, true});
  ASSERT_EQ(shown(kFollower, kBooked), (Sources{camera(8), camera(3), kFollow}));
  apply_slot(state, tick, 0,
             {.review = Review{state.adoption.version,
                               tick + kColdFrames,
                               {{kLeader, 1, camera(3), camera(2)}, {kFollower, 1, camera(3), camera(2)}}}});
  EXPECT_EQ(shown(kLeader, kBooked), (Sources{camera(7), camera(2), kFollow}));
  EXPECT_EQ(shown(kFollower, kBooked), (Sources{camera(8), camera(2), kFollow}));
}

TEST_F(Follower, GoesAlongThoughTheTakeNamesItsSoundOrOneLayer) {
  must("anna", Take{{{kLeader, {camera(3), camera(4)}}, {kFollower, {kNotNamed, kBars, kFrench}}}});
  EXPECT_EQ(shown(kFollower, tick), (Sources{camera(3), kBars, kFrench}));
}

TEST_F(Follower, RejoinsInEveryLayer) {
  lock_on_bars();
  must("ben", Lock{kFollower, false});
  EXPECT_EQ(on_air(kFollower, tick), kBars);
  must("anna", Take{{{kLeader, {kNotNamed, camera(3)}}}});
  EXPECT_EQ(shown(kFollower, tick), shown(kLeader, tick));
}

TEST_F(Follower, GetsWhatWasBookedWhileItWasLockedAndLosesItWithTheCancel) {
  lock_on_bars();
  const CommandId id = must("anna", booking(kLeader, {kNotNamed, camera(3)})).key.id;
  EXPECT_EQ(on_air(kFollower, kBooked), kBars);
  must("ben", Lock{kFollower, false});
  EXPECT_EQ(shown(kFollower, kBooked), shown(kLeader, kBooked));
  must("anna", Cancel{id});
  EXPECT_EQ(on_air(kFollower, kBooked), kBars);
}

TEST_F(Follower, ThatIsLockedRefusesNoBookingOfItsLeaderAndItsOwnStands) {
  lock_on_bars();
  const CommandId own = must("ben", booking(kFollower, {camera(9), kNotNamed, kFrench})).key.id;
  must("anna", booking(kLeader, {camera(3), camera(4)}));
  must("ben", Lock{kFollower, false});
  EXPECT_EQ(shown(kFollower, kBooked), (Sources{camera(9), camera(4), kFrench}));
  must("ben", Cancel{own});
  EXPECT_EQ(shown(kFollower, kBooked), shown(kLeader, kBooked));
}

TEST_F(Follower, ThatIsLockedRefusesNoCancelOfItsLeadersBooking) {
  must("anna", booking(kLeader, {camera(3), camera(4)}));
  lock_on_bars();
  EXPECT_EQ(on_air(kFollower, kBooked), camera(3));
  EXPECT_EQ(give("anna", CancelAt{kBooked, kFollower}).reason, Reason::kLocked);
  must("anna", CancelAt{kBooked, kLeader});
  EXPECT_EQ(on_air(kFollower, kBooked), kBars);
}

TEST_F(Follower, ThatIsLockedOvertakesNoTakeOfItsLeader) {
  const JudgedCommand older = through_desk("anna", Take{{{kLeader, {camera(3), camera(4)}}}});
  must("anna", Lock{kFollower});
  EXPECT_EQ(apply(older).result, Result::kAck);
}

TEST_F(Follower, ThatIsLockedTakesNoRoomAndStillGetsAWholeRundown) {
  lock_on_bars();
  const FrameNumber last = kBooked + FrameNumber{kMaxBookings} - 1;
  for (FrameNumber frame = kBooked; frame <= last; ++frame)
    ASSERT_EQ(give("anna", Take{{{kLeader, {camera(frame == last ? 4 : 3), kNotNamed}}}, frame, frame, true})
                  .result,
              Result::kAck);
  must("ben", Lock{kFollower, false});
  EXPECT_EQ(shown(kFollower, last), shown(kLeader, last));
}

TEST(Followers, ThatAreAddedUnderALongRundownMissNoBookingThoughThereIsNoRoomForAll) {
  constexpr int kFollowers = 6;
  constexpr FrameNumber kApart = 400;
  Changes outputs{{kLeader, {camera(1)}}};
  std::map<Id, Id> leaders;
  for (std::uint32_t number = 1; number <= kFollowers; ++number) {
    outputs[Id{200 + number}] = {camera(1)};
    leaders[Id{200 + number}] = kLeader;
  }
  Machine machine;
  machine.adopt(outputs, kStart - 100);
  for (int number = 1; number <= 1000; ++number)
    ASSERT_EQ(machine.press("anna", exact(kLeader, 2 + number % 2, kStart + number * kApart)).result,
              Result::kAck);
  Adopt next = adopt_of(outputs, kStart, machine.state.adoption.version + 1);
  next.leaders = leaders;
  apply_slot(machine.state, kStart, 0, {.adopt = next});
  ASSERT_EQ(count_bookings(machine.state), kMaxBookingsWithCopies);

  int slots = 0;
  for (FrameNumber tick = kStart + 1; tick <= kStart + 20 * kApart; ++tick) {
    const CommandBatch batch{.copies_near_bookings = lacks_near_bookings(machine.state, tick)};
    slots += batch.empty() ? 0 : 1;
    apply_slot(machine.state, tick, 0, batch);
    for (const auto& [follower, leader] : leaders)
      ASSERT_EQ(machine.on_air(follower, tick), machine.on_air(leader, tick)) << tick - kStart;
  }
  EXPECT_LT(slots, 20);
  EXPECT_LT(count_bookings(machine.state), kMaxBookingsWithCopies + 4 * kFollowers);
}

TEST_F(Follower, ThatIsAddedOnAirGetsTheBookingsAndTheTakesOfADeskThatLags) {
  press("anna", booking(kLeader, {camera(3), camera(4)}));
  adopt_leaders({{kFollower, kLeader}});
  EXPECT_EQ(on_air(kFollower, kBooked), camera(3));
  EXPECT_EQ(on_air(kFollower, press("anna", Take{{{kLeader, {camera(5), kNotNamed}}}}).frame), camera(5));
}

TEST_F(Follower, KeepsItsOwnFallbackOnALayerThatTheTakeLeaves) {
  JudgedCommand fallback = judged("router", Take{{{kFollower, {kBars, kNotNamed}}}});
  fallback.command.replaces = 0;
  tick = apply(fallback).frame;
  must("anna", Take{{{kLeader, {kNotNamed, camera(3)}}}});
  EXPECT_EQ(shown(kFollower, tick), (Sources{kBars, camera(3), kFollow}));
}

TEST_F(Follower, GetsItsLeadersFallbackOnALayerThatABookingLeaves) {
  must("ben", Take{{{kFollower, {camera(5), camera(6)}}}});
  must("anna", booking(kLeader, {camera(3), kNotNamed}));
  JudgedCommand fallback = judged("router", Take{{{kLeader, {kNotNamed, kBars}}}});
  fallback.command.replaces = 0;
  ASSERT_EQ(apply(fallback).result, Result::kAck);
  EXPECT_EQ(shown(kFollower, kBooked), (Sources{camera(3), kBars, kFollow}));
}

TEST(FollowerOfAnOlderRelease, HasItsLeadersBookingsAsTheLeadersOnceThatIsKnown) {
  Pair pair;
  const Sources pictures{camera(3), camera(4)};
  pair.press("anna", Take{{{kLeader, pictures}, {kFollower, pictures}}, kBooked, kBooked, true});
  apply_slot(pair.state, pair.tick, 0, {.leaders = std::map<Id, Id>{{kFollower, kLeader}}});
  pair.press("ben", Lock{kFollower});
  EXPECT_EQ(pair.press("anna", CancelAt{kBooked, kLeader}).result, Result::kAck);
  EXPECT_EQ(pair.on_air(kFollower, kBooked), camera(1));
}

TEST_F(Follower, ThatATakeDoesNotListIsRefusedAndStopsNoRouter) {
  must("ben", booking(kFollower, {kBars, kBars}));
  JudgedCommand odd = judged("anna", booking(kLeader, {camera(3), camera(4)}));
  odd.command.leaders = {{kFollower, kLeader}};
  EXPECT_EQ(apply(odd).reason, Reason::kMalformed);
}

/// With a third output that could lead.
struct FollowerOfAnother : Follower {
  FollowerOfAnother() { follow(kLeader); }

  void follow(Id leader) {
    Changes outputs = initial;
    outputs[kOut3] = initial.at(kLeader);
    Adopt next = adopt_of(outputs, tick + kColdFrames, state.adoption.version + 1);
    next.leaders = std::map<Id, Id>{{kFollower, leader}};
    apply_slot(state, tick, 0, {.adopt = next});
  }
  void book(const Changes& changes, FrameNumber frame) { must("anna", Take{changes, frame, frame, true}); }
};

TEST_F(FollowerOfAnother, SwapsTheOldLeadersBookingsForTheNewOnes) {
  for (const FrameNumber frame : {kBooked, kBooked + 1}) book({{kLeader, {camera(3), camera(4)}}}, frame);
  book({{kOut3, {camera(5), camera(6)}}}, kBooked);
  follow(kOut3);
  for (const FrameNumber frame : {kBooked, kBooked + 1})
    EXPECT_EQ(shown(kFollower, frame), shown(kOut3, frame));
  const Take later{{{kOut3, {kBars, kBars}}}, kBooked + 1, kBooked + 1, true};
  EXPECT_EQ(press("anna", later).result, Result::kAck);
  EXPECT_EQ(on_air(kFollower, kBooked + 1), kBars);
}

TEST_F(FollowerOfAnother, KeepsOnlyWhatABookingNamedForItself) {
  book({{kLeader, {camera(3), camera(4)}}, {kFollower, {kNotNamed, kBars, kFrench}}}, kBooked);
  follow(kOut3);
  EXPECT_EQ(shown(kFollower, kBooked), (Sources{camera(1), kBars, kFrench}));
}

TEST_F(FollowerOfAnother, KeepsABookingThatIsTooNearToCallOff) {
  const FrameNumber near = tick + 25;
  book({{kLeader, {camera(3), camera(4)}}}, near);
  follow(kOut3);
  EXPECT_EQ(on_air(kFollower, near), camera(3));
}

int draw(int low, int high) { return *rc::gen::resize(100, rc::gen::inRange(low, high + 1)); }

/// Random commands, with a record of the takes that stand.
struct History : Pair {
  struct Made {
    CommandId id;
    Sources named;
    bool is_booking = false;
    bool moves_follower = false;  ///< Of a take of the leader.
  };
  std::map<Id, std::map<FrameNumber, Made>> made;
  Changes expected = initial;

  static Sources any_sources() {
    Sources sources(3, kNotNamed);
    for (int count = draw(1, 3); count > 0; --count) sources.at(draw(0, 2)) = camera(draw(1, 6));
    return sources;
  }

  void take_anything() {
    Take take;
    for (int count = draw(0, 4) == 0 ? 2 : 1; count > 0; --count)
      take.changes[draw(0, 2) == 0 ? kFollower : kLeader] = any_sources();
    take.exact = draw(0, 1) == 0;
    take.not_before = tick + draw(0, take.exact ? 40 : 4);
    if (take.exact) take.not_after = take.not_before;
    const bool is_open = state.outputs.at(kFollower).locked_by.empty();
    const Answer answer = give(*rc::gen::element<std::string>("anna", "ben", "carl"), take);
    if (!is_open && !take.changes.contains(kFollower) && !made[kLeader].contains(take.not_before))
      RC_ASSERT(answer.reason != Reason::kFrameTaken);
    if (answer.result != Result::kAck) return;
    for (const auto& [output, named] : take.changes)
      RC_ASSERT(made[output].emplace(answer.frame, Made{answer.key.id, named, take.exact, is_open}).second);
    if (is_open && take.changes.contains(kLeader) && has_picture(take.changes.at(kLeader)))
      rejoin_from(answer.frame);
  }

  static bool has_picture(const Sources& named) { return is_named(named, 0) || is_named(named, 1); }

  void rejoin_from(FrameNumber from) {
    for (auto& [frame, cut] : made[kLeader]) cut.moves_follower |= frame >= from;
  }

  void cancel_anything() {
    const auto& cuts = made[draw(0, 1) == 0 ? kFollower : kLeader];
    const auto cut = cuts.lower_bound(tick + draw(0, 30));
    if (cut == cuts.end()) return;
    const CommandId id = cut->second.id;
    if (give("anna", Cancel{id}).result != Result::kAck) return;
    for (auto& each : made)
      std::erase_if(each.second, [&](const auto& other) { return other.second.id == id; });
  }

  void lock_or_unlock() {
    const bool locks = draw(0, 1) == 0;
    RC_ASSERT(give("ben", Lock{kFollower, locks}).result == Result::kAck);
    for (const auto& [frame, cut] : made[kLeader]) {
      if (!locks && frame >= tick && (cut.is_booking || cut.moves_follower) && has_picture(cut.named))
        return rejoin_from(frame);
    }
  }

  void expect_named(Id output) {
    if (!made[output].contains(tick)) return;
    for (std::size_t level = 0; const Id source : made[output].at(tick).named) {
      if (source != kNotNamed) expected[output][level] = source;
      ++level;
    }
  }

  void commit() {
    expect_named(kLeader);
    const auto cut = made[kLeader].find(tick);
    if (cut != made[kLeader].end() && cut->second.moves_follower && has_picture(cut->second.named))
      std::copy_n(expected[kLeader].begin(), 2, expected[kFollower].begin());
    expect_named(kFollower);
    for (const Id output : {kLeader, kFollower}) RC_ASSERT(shown(output, tick) == expected[output]);
    ++tick;
  }
};

RC_GTEST_PROP(Followers, AirWhatAModelSaysWhateverIsTakenBookedCancelledOrLocked, ()) {
  History history;
  if (draw(0, 1) == 0) history.adopt_leaders({{kFollower, kLeader}});
  for (int steps = *rc::gen::inRange(0, 200); steps > 0; --steps) {
    const int kind = draw(0, 9);
    if (kind < 6) history.take_anything();
    if (kind == 6 || kind == 7) history.lock_or_unlock();
    if (kind > 7) history.cancel_anything();
    RC_ASSERT(is_well_formed(history.state));
    for (int pause = *rc::gen::element(0, 0, 1, 2, 8); pause > 0; --pause) history.commit();
  }
  for (int rest = 0; rest < 100; ++rest) history.commit();
}

}  // namespace
}  // namespace framelock
