// Shows whose delay leaves no time for their slower paths.
#include <gtest/gtest-spi.h>

#include "fabric/fabric.h"
#include "plan/budget.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

/// One path for each of these delays, with 1% loss.
Scene scene_of(const std::vector<int>& delays_ms, double delay_ms, const std::string& fault = "") {
  Scene scene{.seconds = 3,
              .mbps = 30,
              .delay_ms = delay_ms,
              .network = fmt::format("paths = {}, loss = 0.01", delays_ms.size()),
              .operators = "per_minute = 120, preview_share = 0.5"};
  for (std::size_t path = 0; path < delays_ms.size(); ++path) {
    scene.links +=
        fmt::format(R"({{ between = ["*", "a"], paths = [{}], delay_ms = {} }},)", path + 1, delays_ms[path]);
  }
  if (!fault.empty()) scene.events = fmt::format("{{ at_s = 1, for_s = 1, {} }}", fault);
  return scene;
}

const std::vector<int> kDelaysMs{50, 60, 70, 80};
const std::string kQuickestIsCut = R"(do = "cut", site = "a", paths = [1])";

class AtEightyMilliseconds : public testing::TestWithParam<std::string> {};

const auto kFaults = testing::Values(kQuickestIsCut, R"(do = "cut", site = "a", paths = [2])",
                                     R"(do = "jitter", site = "a", paths = [1], extra_ms = 150)",
                                     R"(do = "kill", node = "a/r1")", R"(do = "kill", node = "v1/g1")");

INSTANTIATE_TEST_SUITE_P(Faults, AtEightyMilliseconds, kFaults);

TEST_P(AtEightyMilliseconds, OneFaultCostsNoFrame) {
  for (const int gateways : {1, 2}) {
    Scene scene = scene_of(kDelaysMs, 80, GetParam());
    scene.gateways = gateways;
    if (gateways == 2 || GetParam().find("v1/g1") == std::string::npos) Fabric(scene).finish();
  }
}

// The damaged packets come before any good one, and their headers are intact.
TEST(LeastDelay, APathThatDamagesEveryPacketCostsNoFrame) {
  for (const Path path : {1, 2}) {
    Fabric fabric(scene_of(kDelaysMs, 80));
    fabric.run_to(0s);
    std::size_t damaged = 0;
    fabric.tap_media([&](const NodeConfig& /*sender*/, const Address& from, const Batch& batch) {
      if (batch.path != path) return true;
      Datagrams copy{from, batch.peer, {batch.bytes.begin(), batch.bytes.end()}, batch.packet_bytes};
      for (std::size_t at = sizeof(PacketHeader); at < copy.bytes.size(); at += batch.packet_bytes, ++damaged)
        copy.bytes[at] ^= 1;
      fabric.world.after(45ms, [&, copy] { fabric.world.inject(copy); });
      return false;
    });
    EXPECT_EQ(fabric.finish().repeats, 0);
    EXPECT_GT(damaged, 10'000);
    EXPECT_GT(fabric.sum("a/", "media_packets_forged_total"), 0.9 * static_cast<double>(damaged));
  }
}

/// Returns how many packets were slices.
int expect_no_nonce_twice(Scene scene) {
  scene.gateways = 2;
  scene.events = R"({ at_s = 0.5, for_s = 0.01, do = "kill", node = "v1/g1" },
                    { at_s = 1.5, for_s = 0.01, do = "kill", node = "a/r1" })";
  Fabric fabric(scene);
  std::map<std::pair<Id, Session>, std::map<std::uint64_t, std::uint64_t>> hashes;  // And by counter.
  std::set<PacketKind> kinds;
  int slices = 0;
  int reuses = 0;
  fabric.tap_media([&](const NodeConfig& /*sender*/, const Address& /*from*/, const Batch& batch) {
    batch.for_each_packet([&](Bytes bytes) {
      const PacketHeader header = Packet::parse(bytes).value().header;
      const std::uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
      const std::uint64_t counter = header.counter;
      reuses += hashes[{header.sender, header.session}].emplace(counter, hash).first->second == hash ? 0 : 1;
      kinds.insert(header.kind);
      slices += header.scan != 0 ? 1 : 0;
    });
    return true;
  });
  fabric.run_to(490ms);
  const std::size_t sessions = hashes.size();
  fabric.run_to(4s);
  EXPECT_EQ(reuses, 0);
  EXPECT_GE(hashes.size(), sessions + 2);
  EXPECT_THAT(kinds, testing::IsSupersetOf({PacketKind::kSource, PacketKind::kRelay, PacketKind::kOutput}));
  return slices;
}

TEST(LeastDelay, NoKeyAndNonceCoverTwoPacketsThroughCutsRepairsAndRestarts) {
  expect_no_nonce_twice(scene_of(kDelaysMs, 80));
}

TEST(LeastDelay, NoKeyAndNonceCoverTwoPacketsThroughSlicesRepairsAndRestarts) {
  Scene scene = scene_of(kDelaysMs, 94);
  scene.mbps = 120;
  scene.cameras = 1;
  scene.video = ", scan = true";
  scene.operators = "per_minute = 0";
  EXPECT_GT(expect_no_nonce_twice(scene), 0);
}

TEST(LeastDelay, APathThatIsTooSlowCarriesNoPictures) {
  Fabric fabric(scene_of(kDelaysMs, 85));
  std::set<Path> used;
  fabric.run_to(0s);
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    if (sender.role == Role::kVenue) used.insert(batch.path);
    return true;
  });
  fabric.finish();
  EXPECT_THAT(used, testing::ElementsAre(1, 2));
}

// The new delay glides in from 2 s after the reload, which is after the last frame that is judged.
TEST(LeastDelay, FramesStayInAHurryUntilALongerDelayIsInForce) {
  Scene scene = scene_of(kDelaysMs, 80);
  scene.seconds = 1.5;
  scene.events = R"({ at_s = 0.1, do = "set_delay", production = "one", delay_ms = 200 })";
  Fabric fabric(scene);
  std::set<Path> used;
  fabric.run_to(0s);
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    if (sender.name == "v1") used.insert(batch.path);
    return true;
  });
  fabric.run_to(2s);
  EXPECT_THAT(used, testing::ElementsAre(1, 2));
  EXPECT_EQ(fabric.finish().repeats, 0);
  fabric.run_to(4s);
  EXPECT_THAT(used, testing::ElementsAre(1, 2, 3, 4));
}

TEST(LeastDelay, TheOnlyPathThatIsInTimeIsUsedEvenWhileItsProbesAreLost) {
  Scene scene = scene_of({60, 80, 80}, 80);
  scene.operators = "per_minute = 0";
  Fabric fabric(scene);
  fabric.run_to(1s);
  int probes_lost = 0;
  fabric.world.tap = [&](const Machine& sender, const Address& from, const Batch& batch) {
    const bool is_control = from == sender.config().paths.at(batch.path).address;
    return !(is_control && batch.path == 1 && ++probes_lost > 0);
  };
  fabric.run_to(2s);
  fabric.world.tap = {};
  fabric.finish();
  EXPECT_GT(probes_lost, 100);
}

/// Loses the routers' probes on one path, from `begin` to `end`, and returns how many.
int lose_probes(Fabric& fabric, Path path, Duration begin, Duration end) {
  fabric.run_to(begin);
  int lost = 0;
  fabric.world.tap = [&](const Machine& sender, const Address& from, const Batch& batch) {
    const bool is_control = from == sender.config().paths.at(batch.path).address;
    return !(is_control && sender.config().role == Role::kRouter && batch.path == path && ++lost > 0);
  };
  fabric.run_to(end);
  fabric.world.tap = {};
  return lost;
}

TEST(LeastDelay, AFrameDoesNotRestOnADeadPathBecauseTheOtherHasLostItsProbes) {
  // Path 2 seems down just before path 1 is known to be, or long after.
  for (const Duration begin : {900ms, 1700ms}) {
    Scene scene = scene_of(kDelaysMs, 80, kQuickestIsCut);
    scene.operators = "per_minute = 0";
    Fabric fabric(scene);
    EXPECT_GT(lose_probes(fabric, 2, begin, begin + 300ms), 20);
    fabric.finish();
  }
}

TEST(LeastDelay, AFrameLeavesItsRouterAlmostAsSoonAsItsLastPacketHasCome) {
  // That is 6.7 ms to send it, 60 on the way and 5 of jitter.
  for (const double mbps : {2, 30, 150}) {
    SCOPED_TRACE(mbps);
    Scene scene = scene_of(kDelaysMs, 76, kQuickestIsCut);
    scene.mbps = mbps;
    Fabric(scene).finish();
  }
}

TEST(LeastDelay, OncePathsHaveFailedTogetherALongerDelayIsNoWorse) {
  for (const double delay_ms : {85, 120, 200}) {
    SCOPED_TRACE(delay_ms);
    Scene scene = scene_of(kDelaysMs, delay_ms);
    scene.seconds = 5;
    scene.operators = "per_minute = 0";
    scene.events =
        R"({ at_s = 0.2, for_s = 0.1, do = "cut", site = "a", paths = [2, 3, 4], excuses = ["v1", "v2"] },
                      { at_s = 4.5, for_s = 0.1, do = "cut", site = "a", paths = [1, 3, 4] })";
    Fabric(scene).finish();
  }
}

TEST(LeastDelay, ResendsMendAnOutageOfEveryPathThatTheDelayHasTimeFor) {
  Scene scene = scene_of(kDelaysMs, 560);
  scene.seconds = 5;
  scene.mbps = 150;
  scene.operators = "per_minute = 0";
  scene.events = R"({ at_s = 4, for_s = 0.3, do = "cut", site = "v1" })";
  Fabric(scene).finish();
}

TEST(LeastDelay, ADeadPathDoesNotDisplaceOneThatIsOnlyJustTooSlow) {
  Scene scene = scene_of({50, 60}, 75, R"(do = "cut", site = "a", paths = [1], excuses = ["v1", "v2"])");
  scene.operators = "per_minute = 0";
  // Of three outputs' 150 frames in the cut, only those before it is noticed may be lost.
  EXPECT_LT(Fabric(scene).finish().excused_repeats, 50);
}

TEST(LeastDelay, APathThatIsAddedNeverMakesAShowWorse) {
  for (const int added_ms : {20, 55, 62, 66, 70, 75, 84, 200}) {
    SCOPED_TRACE(added_ms);
    Fabric(scene_of({50, 60, added_ms}, 85, kQuickestIsCut)).finish();
  }
}

TEST(LeastDelay, TwoProductionsWantOneCameraAtDifferentDelays) {
  Scene scene = scene_of(kDelaysMs, 80, kQuickestIsCut);
  scene.cameras = 2;
  scene.more_productions =
      R"({ name = "slow", venues = ["v1"], outputs = 2, delay_ms = 200, survive = "router" })";
  Fabric(scene).finish();
}

Scene scanned(Scene scene) {
  scene.mbps = 120;
  scene.video = ", scan = true, size_spread = 0.5";
  return scene;
}

void expect_advice_is_clean_and_nearly_the_least(const std::function<Scene(Scene)>& cameras) {
  Fabric at_ease(cameras(scene_of(kDelaysMs, 200)));
  at_ease.run_to(3s);
  const double advised_ms =
      1000 * std::ranges::max(at_ease.values("a/r", "clean_delay_seconds", {{"window", "minute"}}));
  const double checked_ms =
      200 - to_ms(budget_of(*at_ease.show, at_ease.show->productions.at(id_of("one"))).in_hand);

  for (const double delay_ms : {advised_ms, checked_ms}) {
    SCOPED_TRACE(delay_ms);
    Fabric(cameras(scene_of(kDelaysMs, std::ceil(delay_ms), kQuickestIsCut))).finish();
    EXPECT_GT(
        Fabric(cameras(scene_of(kDelaysMs, delay_ms - 5, kQuickestIsCut))).finish(drill::kExpected).repeats,
        0);
  }
}

double advice_ms(const Scene& scene) {
  Fabric tried(scene);
  tried.run_to(from_seconds(scene.seconds + 1));
  return std::ceil(1000 *
                   std::ranges::max(tried.values("a/r", "clean_delay_seconds", {{"window", "minute"}})));
}

/// Plays the scene, and then again at the delay that its routers advise, which it returns.
double expect_clean_advice_ms(Scene scene) {
  scene.delay_ms = advice_ms(scene);
  SCOPED_TRACE(fmt::format("advised {} ms", scene.delay_ms));
  Fabric(scene).finish();
  return scene.delay_ms;
}

TEST(LeastDelay, TheAdviceIsCleanWhenSpikesStrikePathsTogether) {
  for (const double tried_ms : {85, 120}) {
    SCOPED_TRACE(tried_ms);
    Scene scene = scene_of(kDelaysMs, tried_ms);
    scene.network += ", spikes_per_minute = 60, spike_ms = 45, shared_trouble = 1";
    EXPECT_LT(expect_clean_advice_ms(scene), 110 + 45);
  }
}

TEST(LeastDelay, TheAdviceAllowsForFramesOfWhichNothingCameInTime) {
  Scene scene = scene_of(kDelaysMs, 85);
  scene.events = R"({ at_s = 0.995, for_s = 0.04, do = "delay", site = "a", extra_ms = 45 })";
  EXPECT_LT(expect_clean_advice_ms(scene), 110 + 45);
}

TEST(LeastDelay, TheAdviceAllowsForTroubleOnTheQuickPathsThatTheSlowOnesHid) {
  Scene scene = scene_of(kDelaysMs, 200);
  scene.events = R"({ at_s = 1, for_s = 0.06, do = "delay", site = "a", paths = [1, 2], extra_ms = 25 })";
  EXPECT_LT(expect_clean_advice_ms(scene), 115);
}

TEST(LeastDelay, TheAdviceAllowsForPathsThatFailTogether) {
  // The slow paths make up for the first two. With a third gone, it takes a resend.
  for (const auto& [paths, most_ms] : {std::pair("1, 2", 115), std::pair("1, 2, 3", 350)}) {
    Scene scene = scene_of(kDelaysMs, 200);
    scene.events = fmt::format(R"({{ at_s = 1, for_s = 0.1, do = "cut", site = "a", paths = [{}] }})", paths);
    EXPECT_LT(expect_clean_advice_ms(scene), most_ms) << paths;
  }
}

/// It is not on about one seed in five.
TEST(LeastDelay, KnownBugTheAdviceIsAlwaysCleanWhenThreePathsFailTogether) {
  std::int64_t repeats = 0;
  for (int seed = 1; seed <= 80 && repeats == 0; ++seed) {
    Scene scene = scene_of(kDelaysMs, 200);
    scene.seed = seed;
    scene.events = R"({ at_s = 1, for_s = 0.1, do = "cut", site = "a", paths = [1, 2, 3] })";
    scene.delay_ms = advice_ms(scene);
    repeats = Fabric(scene).finish(drill::kExpected).repeats;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats, 0), "repeats");
}

TEST(LeastDelay, TheAdviceAllowsForAnOutageOfEveryPath) {
  for (const double tried_ms : {85, 200}) {
    Scene scene = scene_of(kDelaysMs, tried_ms);
    scene.operators = "per_minute = 0";
    scene.events = R"({ at_s = 0.997, for_s = 0.2, do = "cut", site = "v1" })";
    EXPECT_LT(expect_clean_advice_ms(scene), 500) << tried_ms;
  }
}

TEST(LeastDelay, FramesThatACameraSkipsCallForNoLongerDelay) {
  Scene scene = scene_of(kDelaysMs, 120);
  scene.operators = "per_minute = 0";
  scene.cameras = 1;
  scene.events = R"({ at_s = 1, for_s = 0.1, do = "camera_off", camera = "v1/cam1", excuses = ["v1"] })";
  Fabric fabric(scene);
  EXPECT_GT(fabric.finish().excused_repeats, 0);
  EXPECT_THAT(fabric.values("a/r", "clean_delay_seconds"), testing::Each(testing::Lt(0.083)));
}

TEST(LeastDelay, TheDelayThatCheckNamesIsCleanAndNearlyTheLeastForWholeCopies) {
  for (const auto& [delays_ms, gateways] : {std::pair(kDelaysMs, 1), {{20, 45}, 1}, {{30, 35, 90}, 2}}) {
    Scene scene = scene_of(delays_ms, 200, kQuickestIsCut);
    scene.network += R"(, protection = "duplicate")";
    scene.gateways = gateways;
    const ShowPtr show = Fabric(scene).show;
    scene.delay_ms -= to_ms(budget_of(*show, show->productions.at(id_of("one"))).in_hand);
    SCOPED_TRACE(scene.delay_ms);
    Fabric(scene).finish();
    scene.delay_ms -= 5;
    EXPECT_GT(Fabric(scene).finish(drill::kExpected).repeats, 0);
  }
}

TEST(LeastDelay, AdviceForWholeCopiesHoldsWhenAPathFails) {
  const auto duplicated = [](double delay_ms, const std::string& fault) {
    Scene scene = scene_of(kDelaysMs, delay_ms, fault);
    scene.network += R"(, protection = "duplicate")";
    return scene;
  };
  const double advised_ms = expect_clean_advice_ms(duplicated(200, ""));
  EXPECT_LT(advised_ms, 83);
  Fabric(duplicated(advised_ms, kQuickestIsCut)).finish();
}

TEST(LeastDelay, CheckAndTheAdviserNameADelayThatIsCleanAndNearlyTheLeast) {
  expect_advice_is_clean_and_nearly_the_least(std::identity());
}

TEST(LeastDelay, TheyDoSoForCamerasThatScanToo) { expect_advice_is_clean_and_nearly_the_least(scanned); }

TEST(LeastDelay, TheyDoSoForCamerasThatScanAtFullRate) {
  expect_advice_is_clean_and_nearly_the_least([](Scene scene) {
    scene.mbps = 300;
    scene.video = ", scan = true";
    return scene;
  });
}

/// Counts the batches that leave a gateway before their frame is whole.
void count_slices(Fabric& fabric, int& slices) {
  fabric.tap_media([&](const NodeConfig& /*sender*/, const Address& /*from*/, const Batch& batch) {
    const PacketHeader header = Packet::parse(batch.bytes).value().header;
    slices += header.kind == PacketKind::kSource && header.frame_bytes == 0 ? 1 : 0;
    return true;
  });
}

class InSlices : public AtEightyMilliseconds {};

INSTANTIATE_TEST_SUITE_P(Faults, InSlices, kFaults);

TEST_P(InSlices, OneFaultCostsNoFrame) {
  for (const int gateways : {1, 2}) {
    if (gateways == 1 && GetParam().find("v1/g1") != std::string::npos) continue;
    Scene scene = scanned(scene_of(kDelaysMs, 93, GetParam()));
    scene.gateways = gateways;
    Fabric fabric(scene);
    int slices = 0;
    count_slices(fabric, slices);
    fabric.finish();
    EXPECT_GT(slices, 1000);
  }
}

/// The packets that v1's gateways send in a second, for each one of data.
double packets_for_each_of_data(Fabric& fabric) {
  std::map<std::pair<Id, FrameNumber>, std::pair<double, std::uint32_t>> frames;
  fabric.run_to(0s);
  const FrameNumber first = fabric.show->rate.frame_at(fabric.world.now()) + 2;
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    const PacketHeader header = Packet::parse(batch.bytes).value().header;
    if (sender.site != id_of("v1") || header.frame() < first || header.frame() >= first + 45) return true;
    auto& [packets, bytes] = frames[{header.flow, header.frame()}];
    packets += static_cast<double>(packets_in(batch));
    bytes = std::max(bytes, header.frame_bytes);
    return true;
  });
  fabric.run_to(1s);
  fabric.world.tap = {};
  double packets = 0;
  double symbols = 0;
  for (const auto& [key, frame] : frames) {
    packets += frame.first;
    symbols += Shape(frame.second, symbol_bytes(*fabric.show)).symbols;
  }
  return packets / symbols;
}

Scene scanning_twins(const std::vector<int>& delays_ms, double delay_ms, const std::string& fault = "") {
  Scene scene = scene_of(delays_ms, delay_ms, fault);
  scene.seconds = 1.5;
  scene.mbps = 300;
  scene.cameras = 1;
  scene.gateways = 2;
  scene.video = ", scan = true";
  scene.operators = "per_minute = 0";
  return scene;
}

TEST(SlicingTwins, SendEachSliceOnceEachWhicheverPathsAreQuickest) {
  for (const auto& delays_ms : {kDelaysMs, {60, 80, 50, 70}, {60, 60, 60, 60}, {60, 50}}) {
    Fabric fabric(scanning_twins(delays_ms, 94));
    EXPECT_LT(packets_for_each_of_data(fabric), 3.1) << testing::PrintToString(delays_ms);
    fabric.finish();
  }
}

TEST(SlicingTwins, SendNoSecondCopyForAProductionThatHasMoreTime) {
  Scene scene = scanning_twins(kDelaysMs, 94);
  scene.more_productions =
      R"({ name = "slow", venues = ["v1"], outputs = 1, delay_ms = 200, survive = "router" })";
  Fabric fabric(scene);
  EXPECT_LT(packets_for_each_of_data(fabric), 3.1);
  fabric.finish();
}

TEST(SlicingTwins, OutliveAPathWhereOnlyOneOfThemSlices) {
  // The first gateway's paths are 3 ms longer, so that at one of these delays it slices and its twin does
  // not.
  for (const int path : {1, 2}) {
    std::vector<std::set<std::string>> slicers_by_delay;
    for (const double delay_ms : {102, 103}) {
      Scene scene =
          scanning_twins(kDelaysMs, delay_ms, fmt::format(R"(do = "cut", site = "a", paths = [{}])", path));
      scene.events += R"(, { at_s = 0, do = "delay", node = "v1/g1", extra_ms = 3 })";
      Fabric fabric(scene);
      std::set<std::string> slicers;
      fabric.run_to(900ms);
      fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
        if (sender.site == id_of("v1") && Packet::parse(batch.bytes).value().header.scan != 0)
          slicers.insert(sender.name);
        return true;
      });
      fabric.run_to(1s);
      slicers_by_delay.push_back(slicers);
      fabric.finish();
    }
    EXPECT_THAT(slicers_by_delay, testing::Contains(testing::ElementsAre("v1/g1")));
  }
}

TEST(LeastDelay, AFrameThatLeftInSlicesIsNotSentAgainWhole) {
  for (const double delay_ms : {89, 91, 93}) {
    Fabric fabric(scanned(scene_of(kDelaysMs, delay_ms)));
    std::map<std::pair<Id, FrameNumber>, std::set<bool>> ways_sent;
    fabric.run_to(0s);
    fabric.tap_media([&](const NodeConfig& /*sender*/, const Address& /*from*/, const Batch& batch) {
      const PacketHeader header = Packet::parse(batch.bytes).value().header;
      if (header.kind == PacketKind::kSource)
        ways_sent[{header.flow, header.frame()}].insert(header.scan != 0);
      return true;
    });
    fabric.run_to(1s);
    EXPECT_THAT(ways_sent, testing::Contains(testing::Pair(testing::_, testing::ElementsAre(true))));
    EXPECT_THAT(ways_sent, testing::Each(testing::Pair(testing::_, testing::SizeIs(1))));
  }
}

TEST(LeastDelay, SlicesOfAPictureThatItsEncoderAbandonedAreNeverAired) {
  Fabric fabric(scanned(scene_of(kDelaysMs, 93)));
  fabric.run_to(1s);
  auto& venue = dynamic_cast<Venue&>(*fabric.world.machine(id_of("v1")).node());
  const Rate rate = fabric.show->rate;
  const Buffer abandoned(100'000, 0x55);
  int begun = 0;
  for (FrameNumber frame = rate.frame_at(fabric.world.now()) + 2; begun < 20; ++frame) {
    ASSERT_LT(frame, rate.frame_at(fabric.world.now()) + 50);
    for (const Id camera : fabric.show->sites.at(id_of("v1")).cameras) {
      const SliceSink slices = venue.begin_slices(camera, frame, rate.period(), 300'000);
      if (slices) slices(abandoned);
      begun += slices ? 1 : 0;
    }
  }
  fabric.finish();
}

TEST(LeastDelay, TheEndOfAFrameFromARealCameraWaitsForNoneOfItsSlices) {
  Scene scene = scanned(scene_of(kDelaysMs, 93));
  scene.cameras = 1;
  scene.operators = "per_minute = 0";
  scene.events = R"({ at_s = 0, do = "camera_off", camera = "v1/cam1", excuses = ["v1"] })";
  Fabric fabric(scene);
  fabric.run_to(100ms);
  auto& venue = dynamic_cast<Venue&>(*fabric.world.machine(id_of("v1")).node());
  const Rate rate = fabric.show->rate;
  const Id camera = id_of("v1/cam1");
  bool has_named_frame = false;
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    has_named_frame |= sender.name == "v1" && Packet::parse(batch.bytes).value().header.frame_bytes != 0;
    return true;
  });
  const Buffer picture(750'000, 0x55);
  // The end falls at each point of a holdoff in turn.
  for (int reads = 17; reads <= 20; ++reads) {
    const FrameNumber frame = rate.frame_at(fabric.world.now()) + 2;
    fabric.world.run_until(rate.capture(frame));
    const SliceSink slices = venue.begin_slices(camera, frame, reads * 1ms, picture.size());
    ASSERT_TRUE(slices);
    for (int read = 1; read <= reads; ++read) {
      fabric.world.run_for(1ms);
      slices(Bytes(picture).first(picture.size() * read / reads));
    }
    has_named_frame = false;
    venue.deliver_pieces(camera, frame, Pieces(picture));
    fabric.world.run_for(200us);
    EXPECT_TRUE(has_named_frame) << reads;
  }
}

TEST(LeastDelay, AShowWithTimeInHandSendsNoSlices) {
  for (const int gateways : {1, 2}) {
    Scene scene = scanned(scene_of(kDelaysMs, 106));
    scene.gateways = gateways;
    Fabric fabric(scene);
    fabric.run_to(0s);
    int slices = 0;
    count_slices(fabric, slices);
    fabric.finish();
    EXPECT_EQ(slices, 0);
  }
}

}  // namespace
}  // namespace framelock::sim
