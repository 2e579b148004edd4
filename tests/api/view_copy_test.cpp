#include "desk/view_copy.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "machine/fixture.h"
#include "wire/codec.h"

namespace framelock {
namespace {

/// What a router tells desks.
struct Teller {
  KeptView told;

  Heartbeat change(const ScheduleState& state) {
    const ViewChange change = told.change_to(state);
    ViewChange sent = told.shortened(change, state);
    told.apply(change);
    return {.changed = state.changed, .digest = told.digest(), .change = std::move(sent)};
  }
  Heartbeat whole() const { return {told.view().changed, {}, told.digest(), {{told.view()}}, true}; }
};

Buffer true_view(const Machine& machine) { return encode(view_of(machine.state, machine.state.changed)); }

TEST(ViewCopy, AChangeIsAsLongAsWhatIsNewHoweverMuchIsRemembered) {
  Machine machine;
  Teller router;
  for (int count = 0; count < 1000; ++count) machine.press("anna", exact(kOut3, 2, kStart + 90'000 + count));
  std::size_t longest = 0;
  for (int count = 0; count < 600; ++count, ++machine.tick) {
    for (const Id output : {kOut1, kOut2}) machine.press("anna", take(output, 2));
    const std::size_t bytes = encode(router.change(machine.state)).size();
    if (count > 0) longest = std::max(longest, bytes);
  }
  EXPECT_EQ(encode(router.told.view()), true_view(machine));
  EXPECT_GT(true_view(machine).size(), 30'000);
  EXPECT_LT(longest, 200);
}

TEST(ViewCopy, ATakeOfOneLayerIsShortHoweverManyBookingsKeepThatLayer) {
  Machine machine;
  machine.adopt({{kOut1, {camera(1), camera(2)}}}, kStart);
  for (FrameNumber frame = kStart + 90'000; frame < kStart + 91'000; ++frame)
    machine.press("anna", Take{{{kOut1, {kNotNamed, camera(3)}}}, frame, frame, true});
  Teller router;
  ViewCopy copy;
  ASSERT_TRUE(copy.hear(router.change(machine.state), false));
  ++machine.tick;
  ASSERT_EQ(machine.press("ben", Take{{{kOut1, {camera(4), kNotNamed}}}}).result, Result::kAck);
  const Heartbeat heartbeat = router.change(machine.state);
  EXPECT_LT(encode(heartbeat).size(), 200);
  EXPECT_TRUE(copy.hear(heartbeat, true));
  EXPECT_EQ(encode(copy.view()), true_view(machine));
}

TEST(ViewCopy, ChangesThatPassAWholeViewOnItsWayAreKept) {
  Machine machine;
  Teller router;
  router.change(machine.state);
  const Heartbeat whole = router.whole();
  ViewCopy copy;
  for (int count = 0; count < 5; ++count) {
    ++machine.tick;
    machine.press("anna", take(kOut1, 2));
    EXPECT_FALSE(copy.hear(router.change(machine.state), false));
  }
  EXPECT_TRUE(copy.is_behind());
  EXPECT_TRUE(copy.hear(whole, false));
  EXPECT_FALSE(copy.is_behind());
  EXPECT_EQ(encode(copy.view()), true_view(machine));
}

TEST(ViewCopy, GivesWayToAnOlderViewOnlyOnceNoRouterConfirmsIt) {
  Machine machine;
  Teller older;
  Teller newer;
  older.change(machine.state);
  ++machine.tick;
  machine.press("anna", Lock{kOut1});
  ViewCopy copy;
  ASSERT_TRUE(copy.hear(newer.change(machine.state), false));
  EXPECT_FALSE(copy.hear(older.whole(), true));
  EXPECT_TRUE(copy.hear(older.whole(), false));
  EXPECT_EQ(copy.digest(), older.told.digest());
  EXPECT_FALSE(copy.is_behind());
}

TEST(ViewCopy, FollowsAScheduleThatIsWoundBackWithNothingElseChanged) {
  Machine machine;
  Teller router;
  ViewCopy copy;
  copy.hear(router.change(machine.state), false);
  machine.tick = machine.state.changed = kStart - 50;
  copy.hear({.changed = machine.tick, .digest = router.told.digest()}, false);
  ++machine.tick;
  machine.press("anna", Lock{kOut1});
  EXPECT_TRUE(copy.hear(router.change(machine.state), true));
}

TEST(ViewCopy, AThoroughChangeFindsAnotherPast) {
  Machine machine;
  for (int count = 0; count < 5; ++count, ++machine.tick) machine.press("anna", take(kOut1, 2));
  Teller router;
  router.change(machine.state);
  machine.state.outputs.at(kOut1).cuts.at(kStart + 1).cameras = {camera(9)};
  router.told.apply(router.told.change_to(machine.state, true));
  EXPECT_EQ(encode(router.told.view()), true_view(machine));
}

void do_anything(Machine& machine) {
  const Id output = *rc::gen::element(kOut1, kOut2, kOut3);
  const FrameNumber frame = kStart + 90'000 + *rc::gen::element(0, 1, 2);
  const int number = *rc::gen::element(1, 2, 9);
  machine.press("anna", *rc::gen::element<Action>(take(output, number), exact(output, number, frame),
                                                  CancelAt{frame}, preview(output, number),
                                                  Preview{{{output, {}}}}, Lock{output, number == 1}));
  if (*rc::gen::element(0, 1, 2, 3, 4, 5) > 0) return;
  machine.adopt({{kOut1, {camera(1)}}, {output, {camera(2)}}}, machine.tick);
  apply_slot(machine.state, machine.tick, 0, {.lead = number * 10ms});
}

RC_GTEST_PROP(ViewCopy, IsAlwaysAViewThatTheScheduleHadWhateverIsSkippedLostOrLate, ()) {
  Machine machine;
  std::array<Teller, 3> routers;
  ViewCopy copy;
  std::map<FrameNumber, Buffer> truth{{0, encode(View{})}};
  std::multimap<int, Heartbeat> on_the_way;
  const bool is_lossless = *rc::gen::arbitrary<bool>();
  for (int step = 0; step < 60; ++step) {
    machine.tick += *rc::gen::element(1, 1, 20, 300);
    do_anything(machine);
    truth[machine.tick] = true_view(machine);
    for (Teller& router : routers) {
      if (step < 59 && *rc::gen::element(true, false, false)) continue;
      const Heartbeat heartbeat = router.change(machine.state);
      if (is_lossless) on_the_way.emplace(step, heartbeat);
      if (!is_lossless && *rc::gen::arbitrary<bool>())
        on_the_way.emplace(step + *rc::gen::element(0, 1, 5), heartbeat);
    }
    for (auto [at, end] = on_the_way.equal_range(step); at != end; ++at) {
      copy.hear(at->second, true);
      RC_ASSERT(encode(copy.view()) == truth.at(copy.view().changed));
    }
  }
  if (is_lossless) RC_ASSERT(copy.view().changed == machine.tick || copy.is_behind());
  copy.hear(routers[0].whole(), true);
  RC_ASSERT(encode(copy.view()) == true_view(machine));
}

}  // namespace
}  // namespace framelock
