// A venue's link is squeezed. Each of its twelve cameras takes about 14 Mbit/s of each path, and two are on
// air.
#include <gtest/gtest-spi.h>

#include "fabric/fabric.h"
#include "sim/show/play.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;

Scene carried(double seconds, const std::string& events) {
  return {.seconds = seconds,
          .mbps = 20,
          .cameras = 12,
          .production = R"(survive = "router", carry = "all")",
          .events = events};
}

Scene squeezed(double seconds, std::string_view keys) {
  return carried(seconds, fmt::format(R"({{ at_s = 1, for_s = 6, do = "limit", site = "v1", {} }})", keys));
}

void expect_all_restored(Fabric& fabric) {
  EXPECT_EQ(fabric.alarms("v", "congested"), "");
  EXPECT_EQ(fabric.sum("v1", "streams_sent"), 12);
}

TEST(Congestion, IdleCamerasAreShedFirstAndReturnByThemselves) {
  Fabric fabric(squeezed(16, "mbps = 60"));
  fabric.run_to(1200ms);
  EXPECT_THAT(fabric.alarms("v1", "congested"), HasSubstr("not on air"));
  EXPECT_LT(fabric.sum("v1", "streams_sent"), 12);
  EXPECT_EQ(fabric.first_alarm("v2", "congested", 7s), "");
  EXPECT_THAT(fabric.alarms("v1", "congested"), HasSubstr("not on air"));
  fabric.finish(drill::kCarried);
  expect_all_restored(fabric);
}

TEST(Congestion, PreviewsAreShedAndCutsStillLand) {
  Scene scene = squeezed(16, "mbps = 35");
  scene.production = R"(survive = "router")";
  scene.operators = "per_minute = 200, preview_share = 1, exact_share = 0";
  Fabric fabric(scene);
  EXPECT_THAT(fabric.first_alarm("v1", "congested", 7s), HasSubstr("full"));
  EXPECT_GT(fabric.finish().acked, 20);
}

// On these seeds cold takes crowd the paths, or a take goes to a preview whose frames the queue has dropped.
TEST(Congestion, CutsAtTheStartOfASqueezeOrOfItsReturnCostNoFrame) {
  for (const std::uint64_t seed : {19, 24, 36, 42}) {
    Scene scene = squeezed(8, "mbps = 35");
    scene.production = R"(survive = "router")";
    scene.operators = "per_minute = 200, preview_share = 1, exact_share = 0";
    const Outcome outcome = play(drill::parse_drill(scene.text(), "scene", {.seed = seed}));
    EXPECT_TRUE(outcome.passed()) << "seed " << seed << "\n" << outcome.to_string();
  }
}

/// Eight outputs bring about 260 Mbit/s. Nearly half of all seeds lose frames, and only at the start.
TEST(KnownBug, AShowGoesOnAirWithNoRepeatAtAPortThatThenCarriesIt) {
  const auto repeats_at_the_start = [](double port_mbps, int seed) {
    Fabric fabric({.mbps = 30,
                   .cameras = 8,
                   .network = "delay_ms = [20, 80]",
                   .more_productions = R"({ name = "many", venues = ["v1"], outputs = 5 })",
                   .seed = seed});
    fabric.world.impair({.kind = NetworkEvent::Kind::kLimit,
                         .mbps = port_mbps,
                         .queue = 5ms,
                         .nodes = {id_of("a/receiver")},
                         .inbound = true});
    fabric.run_to(0s);
    const ShowTime settled = fabric.world.now() - 1s;
    std::ptrdiff_t early = 0;
    std::ptrdiff_t later = 0;
    for (const auto& [key, stream] : fabric.record().streams) {
      bool is_on_air = false;
      for (const drill::Row& row : stream.rows) {
        is_on_air |= row.picture;
        (row.at < settled ? early : later) += key.handed_on() && is_on_air && !row.picture ? 1 : 0;
      }
    }
    return later == 0 ? early : 0;
  };
  ASSERT_EQ(repeats_at_the_start(2000, 1), 0);
  std::ptrdiff_t lost = 0;
  for (int seed = 1; seed <= 30 && lost == 0; ++seed) lost = repeats_at_the_start(280, seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0), "lost");
}

class CutsInASqueeze : public testing::TestWithParam<int> {};

// Cold takes crowd the paths, or a take goes to a preview whose frames the queue has dropped. Backlogs can
// overflow the first queue within a round trip, so only frames then on their way, with no news of it, may be
// lost.
TEST_P(CutsInASqueeze, CostNoFrameOnceTheVenueHasHeardOfIt) {
  Scene scene = squeezed(8, "mbps = 35");
  scene.production = R"(survive = "router")";
  scene.operators = "per_minute = 200, preview_share = 1, exact_share = 0";
  scene.seed = GetParam();
  Fabric fabric(scene);
  fabric.run_to(1s);
  fabric.world.run_until([&] { return !fabric.alarms("v1", "congested").empty(); }, 6s);
  const FrameNumber heard = fabric.show->rate.frame_at(fabric.world.now());
  fabric.finish(drill::kExpected);
  EXPECT_THAT(fabric.waived_finding.examples, testing::Each(HasSubstr("repeat")));
  for (const auto& [key, stream] : fabric.record().streams) {
    for (const drill::Row& row : stream.rows) {
      if (!key.handed_on() || row.picture || row.at < World::kStart + Fabric::kOpening) continue;
      EXPECT_THAT(heard - row.frame, testing::AllOf(testing::Ge(0), testing::Le(10)))
          << "frames before the news";
    }
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, CutsInASqueeze, testing::Values(1, 2, 3, 4, 12, 19, 24, 36, 42, 61));

// Until its cut is booked, the full paths carry both the new camera and the one that it replaces.
TEST(Congestion, ATakeDoesNotWaitForABacklogThatWillNotBeSent) {
  Scene scene = squeezed(7, R"(mbps = 24, excuses = ["v1"])");
  scene.production = R"(survive = "router")";
  scene.delay_ms = 600;
  scene.operators = "per_minute = 200, preview_share = 0, remote_share = 0, exact_share = 0, salvo_share = 0";
  Fabric fabric(scene);
  fabric.run_to(2s);
  ASSERT_THAT(fabric.alarms("v1", "congested"), HasSubstr("full"));
  const ShowTime full_by = fabric.world.now();
  fabric.finish();
  int cold = 0;
  for (const auto& take : fabric.record().switches) {
    if (take.result != Result::kAck || take.pressed < full_by) continue;
    if (fabric.show->rate.capture(take.frame) < take.pressed) continue;
    ++cold;
    EXPECT_LT(*take.answered - take.pressed, 300ms);
  }
  EXPECT_GT(cold, 3);
}

TEST(Congestion, ACameraThatIsShedTowardOneHubStaysWarmForAnother) {
  Scene scene =
      carried(6, R"({ at_s = 1, do = "loss", between = ["v1", "b"], loss = 0.3, excuses = ["far"] })");
  scene.hubs = R"({ name = "a" }, { name = "b" })";
  scene.more_productions =
      R"({ name = "far", hub = "b", venues = ["v1"], outputs = 1, survive = "router", carry = "all" })";
  scene.operators = "per_minute = 400, zipf = 0, remote_share = 0, exact_share = 0, salvo_share = 0";
  Fabric fabric(scene);
  fabric.run_to(3s);
  EXPECT_GT(fabric.sum("v1", "streams_shed", {{"hub", "b"}}), 0);
  EXPECT_EQ(fabric.sum("v1", "streams_shed", {{"hub", "a"}}), 0);
  fabric.finish(drill::kCarried);
  int cuts = 0;
  for (const auto& take : fabric.record().switches) {
    const Id production = fabric.show->outputs.at(take.changes.begin()->first).production;
    if (production != id_of("one")) continue;
    ASSERT_EQ(take.result, Result::kAck);
    ++cuts;
    EXPECT_LT(fabric.show->rate.capture(take.frame) + 200ms - take.pressed, 100ms);
  }
  EXPECT_GT(cuts, 3);
}

TEST(Congestion, ARouterKnowsWhatIsShedTowardAReplicaInAnotherHub) {
  Scene scene =
      carried(6, R"({ at_s = 1, do = "loss", between = ["v1", "b"], loss = 0.3, excuses = ["v1"] })");
  scene.hubs = R"({ name = "a" }, { name = "b" }, { name = "c" })";
  scene.production = R"(survive = "hub", deliver = ["a", "b"], carry = "all")";
  scene.delay_ms = 600;
  scene.operators = "per_minute = 300, zipf = 0, exact_share = 0, salvo_share = 0";
  Fabric fabric(scene);
  fabric.run_to(3s);
  const ShowTime shed_by = fabric.world.now();
  ASSERT_GT(fabric.sum("v1", "streams_shed", {{"hub", "b"}}), 8);
  fabric.finish(drill::kCarried);
  int cold = 0;
  int warm = 0;
  for (const auto& take : fabric.record().switches) {
    const Id production = fabric.show->outputs.at(take.changes.begin()->first).production;
    if (take.result != Result::kAck || take.pressed < shed_by || production != id_of("one")) continue;
    ++(fabric.show->rate.capture(take.frame) > take.pressed ? cold : warm);
  }
  EXPECT_GT(cold, 5 * warm) << "only the few cameras that are on air are warm";
}

TEST(Congestion, SpareProtectionGoesBeforeAnyPicture) {
  Scene scene = squeezed(18, "mbps = 19");
  scene.production = R"(survive = "router")";
  Fabric fabric(scene);
  fabric.run_to(2500ms);
  EXPECT_THAT(fabric.alarms("v1", "congested"), HasSubstr("without spare protection"));
  fabric.finish();
  EXPECT_EQ(fabric.alarms("v", "congested"), "");
}

TEST(Congestion, AStarvedVenueCapsItsResendsAndDragsNoOther) {
  Scene scene = squeezed(20, R"(mbps = 4, excuses = ["v1"])");
  Fabric fabric(scene);
  fabric.run_to(1s);
  const double sent = fabric.sum("v1", "media_packets_sent_total");
  EXPECT_EQ(fabric.first_alarm("v2", "congested", 7s), "");
  EXPECT_LT(fabric.sum("v1", "media_packets_resent_total"),
            0.1 * (fabric.sum("v1", "media_packets_sent_total") - sent));
  EXPECT_GT(fabric.finish(drill::kCarried).excused_repeats, 0);
  expect_all_restored(fabric);
}

TEST(Congestion, OneFullPathIsRestedAndNothingIsShed) {
  Fabric fabric(squeezed(12, "mbps = 40, paths = [2]"));
  for (Duration time = 1s; time < 8s; time += 100ms) {
    fabric.run_to(time);
    ASSERT_EQ(fabric.sum("v1", "streams_shed"), 0) << to_ms(time);
  }
  fabric.finish();
  expect_all_restored(fabric);
}

TEST(Congestion, KnownBugCarriedCamerasAreBackSoonAfterALongQueue) {
  Scene scene = carried(10, R"({ at_s = 0.5, for_s = 5, do = "limit", site = "v1", mbps = 40 })");
  scene.cameras = 5;
  double shed_late = 0;
  // About one seed in six does not meet it.
  for (const int end = scene.seed + 8; scene.seed < end && shed_late == 0; ++scene.seed) {
    Fabric fabric(scene);
    fabric.run_to(5400ms);
    ASSERT_GT(fabric.sum("v1", "streams_shed"), 0);
    fabric.run_to(7s);
    shed_late = fabric.sum("v1", "streams_shed");
    fabric.run_to(10s);
    ASSERT_EQ(fabric.sum("v1", "streams_shed"), 0);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shed_late, 0), "shed_late");
}

TEST(Congestion, CarriedCamerasAreBackSoonAfterALongLoss) {
  Scene scene =
      carried(8, R"({ at_s = 0.5, for_s = 5, do = "loss", site = "v1", loss = 0.3, loss_burst = 1, )"
                 R"(excuses = ["v1"], recover_s = 2 })");
  scene.cameras = 5;
  Fabric fabric(scene);
  fabric.run_to(5400ms);
  EXPECT_GT(fabric.sum("v1", "streams_shed"), 0);
  fabric.finish();
}

TEST(Congestion, CarriedCamerasAreBackSoonAfterALongQueue) {
  Scene scene = carried(8, R"({ at_s = 0.5, for_s = 5, do = "limit", site = "v1", mbps = 45, )"
                           R"(excuses = ["v1"], recover_s = 2 })");
  scene.cameras = 5;
  Fabric fabric(scene);
  fabric.run_to(5400ms);
  EXPECT_GT(fabric.sum("v1", "streams_shed"), 0);
  fabric.finish();
}

// The gateway tries the paths in rounds, so the wait depends on where in a round the squeeze ends.
// journal/bug-tests-that-were-eased.md says why it is not shorter.
TEST(Congestion, KnownBugCarriedCamerasAreBackWithinTwoSecondsWheneverALongQueueEnds) {
  Duration longest{};
  for (const double lasts : {3.5, 4.25, 5.0, 5.75}) {
    Scene scene = carried(
        10, fmt::format(R"({{ at_s = 0.5, for_s = {}, do = "limit", site = "v1", mbps = 45 }})", lasts));
    scene.cameras = 5;
    Fabric fabric(scene);
    fabric.run_to(from_seconds(0.5 + lasts));
    longest =
        std::max(longest, fabric.world.run_until([&] { return fabric.sum("v1", "streams_shed") == 0; }, 4s));
  }
  EXPECT_LT(longest, 3250ms) << "2 s of calm, and the steps back";
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(longest, 2s), "longest");
}

TEST(Congestion, AShallowQueueShowsAsLoss) {
  Fabric fabric(squeezed(18, "mbps = 60, queue_ms = 5"));
  fabric.run_to(2s);
  EXPECT_THAT(fabric.alarms("v1", "congested"), HasSubstr("not on air"));
  fabric.finish(drill::kCarried);
  expect_all_restored(fabric);
}

// A frame that set out in the middle of its period would still be in the queue when the next ones on air
// came.
TEST(Congestion, ACameraThatReturnsBeginsWithItsNextFrame) {
  Fabric fabric(carried(4, R"({ at_s = 1, for_s = 0.3, do = "limit", site = "v1", mbps = 60 })"));
  fabric.run_to(1700ms);
  ASSERT_EQ(fabric.sum("v1", "streams_sent"), 2);
  Duration oldest{};
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    const ShowTime capture = fabric.show->rate.capture(Packet::parse(batch.bytes)->header.frame());
    if (sender.name == "v1") oldest = std::max(oldest, fabric.world.now() - capture);
    return true;
  });
  fabric.finish(drill::kCarried);
  EXPECT_EQ(fabric.sum("v1", "streams_sent"), 12);
  EXPECT_LT(oldest, FrameTimeline::venue_pacing(fabric.show->rate) + 1ms);
}

TEST(Congestion, LossThatIsOverBeforeItIsKnownShedsNothing) {
  for (const double at : {1.0, 1.045, 1.09}) {
    const auto event = fmt::format(
        R"({{ at_s = {}, for_s = 0.05, do = "loss", loss = 0.6, site = "v1", excuses = ["v1"] }})", at);
    Fabric fabric(carried(3, event));
    EXPECT_EQ(fabric.first_alarm("v", "congested", 3s), "") << at;
    fabric.finish();
  }
}

TEST(Congestion, JitterIsNotMistakenForIt) {
  for (const int extra_ms : {20, 50, 150}) {
    Fabric fabric(carried(
        4, fmt::format(R"({{ at_s = 1, for_s = 2, do = "jitter", site = "v1", extra_ms = {} }})", extra_ms)));
    EXPECT_EQ(fabric.first_alarm("v", "congested", 4s), "") << extra_ms;
    fabric.finish();
  }
}

// With a packet or two in each report, even the quickest is often slow, and a lone router has no other
// to contradict it.
TEST(Congestion, JitterOnThinFlowsIsNotMistakenForIt) {
  for (const int extra_ms : {40, 60, 80, 100}) {
    Scene scene = carried(
        6, fmt::format(R"({{ at_s = 1, for_s = 4, do = "jitter", site = "v1", extra_ms = {} }})", extra_ms));
    scene.mbps = 0.1;
    scene.cameras = 3;
    scene.hubs = R"({ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 })";
    scene.production = R"(survive = "hub", carry = "all")";
    scene.delay_ms = 400;
    Fabric fabric(scene);
    EXPECT_EQ(fabric.first_alarm("v", "congested", 6s), "") << extra_ms;
    fabric.finish();
  }
}

TEST(Congestion, AnOutageOrAStallOfEveryPathIsNotMistakenForIt) {
  for (const char* trouble : {R"(for_s = 0.05, do = "cut")", R"(for_s = 0.3, do = "cut")",
                              R"(for_s = 0.08, do = "delay", extra_ms = 80)"}) {
    for (const double at : {1.0, 1.045, 1.09}) {
      const auto event = fmt::format(R"({{ at_s = {}, {}, site = "v1", excuses = ["v1"] }})", at, trouble);
      Fabric fabric(carried(3, event));
      EXPECT_EQ(fabric.first_alarm("v", "congested", 3s), "") << event;
      fabric.finish();
    }
  }
}

// The paths have a third to spare, so a venue's backlog does make a queue.
TEST(Congestion, AMachineThatStopsIsNotMistakenForIt) {
  for (const char* nodes : {R"("v1")", R"("a")", R"("v1", "a")"}) {
    for (const double stop_s : {0.02, 0.06, 0.1}) {
      const auto events = fmt::format(R"({{ at_s = 0, do = "limit", site = "v1", mbps = 220 }},
        {{ at_s = 0.5, for_s = {}, do = "pause", node = [{}], excuses = ["one", "two"] }})",
                                      stop_s, nodes);
      Fabric fabric(carried(1.5, events));
      EXPECT_EQ(fabric.first_alarm("v", "congested", 1500ms), "") << events;
      fabric.finish();
    }
  }
}

// Routers that wake find their links to each other lapsed, and must not each ask for a copy of their own.
TEST(HubStall, DoesNotHaveTheFramesInFlightSentAgain) {
  for (const double at : {0.5, 0.51, 0.52, 0.53}) {
    Fabric fabric(carried(1, fmt::format(R"({{ at_s = {}, for_s = 0.11, do = "pause", node = "a" }})", at)));
    const auto sent_by = [&](Duration time) {
      fabric.run_to(time);
      return fabric.sum("v1", "media_packets_sent_total");
    };
    const double first = sent_by(0ms);
    const double before = sent_by(500ms);
    EXPECT_LT(sent_by(1s) - before, 1.5 * (before - first)) << at;
  }
}

TEST(Congestion, ASqueezeThatBeginsWhileTheVenueIsStoppedIsStillSeen) {
  Fabric fabric(carried(3, R"({ at_s = 1, for_s = 0.05, do = "pause", node = "v1" },
                              { at_s = 1, do = "limit", site = "v1", mbps = 120 })"));
  fabric.run_to(1500ms);
  EXPECT_EQ(fabric.sum("v1", "streams_sent"), 2);
  fabric.finish(drill::kCarried);
}

TEST(Congestion, ALongerRouteIsNotMistakenForIt) {
  for (const char* paths : {"[1]", "[1, 2]", "[1, 2, 3, 4]"}) {
    SCOPED_TRACE(paths);
    Fabric fabric(carried(
        6, fmt::format(R"({{ at_s = 1, do = "delay", site = "v1", paths = {}, extra_ms = 60 }})", paths)));
    for (Duration time = 1s; time < 6s; time += 100ms) {
      fabric.run_to(time);
      ASSERT_EQ(fabric.sum("v1", "streams_shed"), 0) << to_ms(time);
    }
    fabric.finish();
  }
}

}  // namespace
}  // namespace framelock::sim
