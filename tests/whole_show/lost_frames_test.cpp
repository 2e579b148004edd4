// One fault beside a standing trouble, of which most are known bugs. Each scene is clean with either half of
// its trouble alone.
#include <gtest/gtest-spi.h>

#include "sim/show/play.h"
#include "studio.h"

namespace framelock::sim {
namespace {

/// One venue and one hub, with an output for each camera.
struct Troubled {
  int outputs = 4;
  int mbps = 10;
  int takes_a_minute = 0;
  std::string standing;  ///< The keys of an event that lasts throughout.
  std::string fault;     ///< Those of one that befalls the first router for a second.

  std::int64_t repeats(bool has_standing, bool has_fault) const {
    spdlog::set_level(spdlog::level::off);
    std::string events = has_standing ? "{ at_s = 0, " + standing + " }," : "";
    if (has_fault) events += R"({ at_s = 1.5, for_s = 1, node = "a/r1", )" + fault + " }";
    return play(drill::parse_drill(fmt::format(R"(
        duration_s = 3
        video = {{ mbps = {1} }}
        venue = [{{ name = "v1", cameras = {0} }}]
        hub = [{{ name = "a", workers = 1 }}]
        network = {{ delay_ms = [25, 50] }}
        operators = {{ count = 6, per_minute = {2} }}
        production = [{{ name = "home", outputs = {0} }}]
        event = [{3}])",
                                               outputs, mbps, takes_a_minute, events)))
        .verdict.repeats;
  }
};

void expect_to_lose_frames_only_to_both(const Troubled& scene) {
  ASSERT_EQ(scene.repeats(true, false), 0);
  ASSERT_EQ(scene.repeats(false, true), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scene.repeats(true, true), 0), "repeats");
}

TEST(KnownBug, ALossyRouterCostsNoFrameAtAPortWithRoomForUnderTwoCopies) {
  expect_to_lose_frames_only_to_both(
      {.standing = R"(do = "limit", node = "a/receiver", inbound = true, mbps = 55, queue_ms = 20)",
       .fault = R"(do = "loss", loss = 0.3)"});
}

TEST(OneRouter, ThatIsSlowCostsNoFrameWhereEveryRoutersPortHasJitter) {
  const Troubled scene{.outputs = 8,
                       .mbps = 30,
                       .takes_a_minute = 2400,
                       .standing = R"(do = "jitter", node = "a", extra_ms = 1)",
                       .fault = R"(do = "delay", extra_ms = 40)"};
  EXPECT_EQ(scene.repeats(true, false), 0);
  EXPECT_EQ(scene.repeats(false, true), 0);
  EXPECT_EQ(scene.repeats(true, true), 0);
}

/// The standby sends each small frame as four copies. Many seeds lose a frame.
TEST(KnownBug, ASlowRouterCostsNoFrameAtAPortForFiveCopiesWithAStandbyInAnotherHub) {
  spdlog::set_level(spdlog::level::off);
  const auto repeats = [](int port_mbps, int seed) {
    return play(drill::parse_drill(fmt::format(R"(
        seed = {}
        duration_s = 2.2
        video = {{ mbps = 10 }}
        venue = [{{ name = "v1", cameras = 4 }}]
        hub = [{{ name = "a", routers = 1 }}, {{ name = "b", routers = 1 }}, {{ name = "c", routers = 1 }}]
        production = [{{ name = "world", outputs = 4 }}]
        operators = {{ count = 6, per_minute = 600, preview_share = 0.8 }}
        event = [{{ at_s = 0, do = "limit", node = "a/receiver", mbps = {}, queue_ms = 20 }},
                 {{ at_s = 1, for_s = 0.8, do = "delay", node = "a/r1", extra_ms = 90 }}])",
                                               seed, port_mbps)))
        .verdict.repeats;
  };
  ASSERT_EQ(repeats(1000, 1), 0);
  std::int64_t lost = 0;
  for (int seed = 1; seed <= 30 && lost == 0; ++seed) lost = repeats(200, seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0), "lost");
}

/// Both replicas are in `a`, and no output goes round by way of `c`.
TEST(KnownBug, ACutLinkCostsNoFrameAtAHubThatOnlyReceives) {
  spdlog::set_level(spdlog::level::off);
  const auto repeats_with_a_cut_to = [](std::string_view hub) {
    return play(drill::parse_drill(fmt::format(R"(
        duration_s = 2
        video = {{ mbps = 1 }}
        venue = [{{ name = "v1", cameras = 2 }}]
        hub = [{{ name = "a" }}, {{ name = "b" }}, {{ name = "c" }}]
        production = [{{ name = "home", outputs = 1, survive = "router", deliver = ["b"] }}]
        event = [{{ at_s = 1, for_s = 0.5, do = "cut", between = ["a", "{}"] }}])",
                                               hub)))
        .verdict.repeats;
  };
  ASSERT_EQ(repeats_with_a_cut_to("c"), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats_with_a_cut_to("b"), 0), "repeats");
}

TEST(KnownBug, ARoutersDeathCostsNoFrameWhereNoCoreIsSpare) {
  expect_to_lose_frames_only_to_both(
      {.standing = R"(do = "slow_threads", node = "a", extra_us = 145)", .fault = R"(do = "kill")"});
}

TEST(KnownBug, ATwinGatewayAndARouterMayStopAtOnceThoughTheDelayHasNoTimeForAResend) {
  spdlog::set_level(spdlog::level::off);
  const auto repeats = [](std::string_view stopped, int delay_ms) {
    return play(drill::parse_drill(fmt::format(R"(
        duration_s = 0.8
        video = {{ mbps = 100, scan = true }}
        venue = [{{ name = "v1", cameras = 1, gateways = 2 }}]
        hub = [{{ name = "a" }}]
        network = {{ delay_ms = 40, loss = 0, jitter_ms = 0 }}
        operators = {{ per_minute = 0 }}
        production = [{{ name = "home", outputs = 1, delay_ms = {} }}]
        event = [{{ at_s = 0.4, for_s = 0.12, do = "pause", node = [{}] }}])",
                                               delay_ms, stopped)))
        .verdict.repeats;
  };
  ASSERT_EQ(repeats(R"("v1/g1")", 75) + repeats(R"("a/r3")", 75), 0);
  ASSERT_EQ(repeats(R"("v1/g1", "a/r3")", 200), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats(R"("v1/g1", "a/r3")", 75), 0), "repeats");
}

/// The other hub's replica feeds it.
TEST(Air, AReceiverThatIsPlayingNeverReadsAsOffAir) {
  Studio studio(drill::parse_drill(R"(
      video = { mbps = 0.1 }
      venue = [{ name = "v1", cameras = 2 }]
      hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
      network = { delay_ms = 20, loss = 0 }
      production = [{ name = "home", outputs = 1 }])"));
  const auto state_after = [&](Duration wait) {
    studio.desk().post([&](MonoTime now) { studio.desk().air().watch(now, kHome); });
    studio.world.run_for(wait);
    return studio.desk().air().shared().get()->at(kOutput).state;
  };
  ASSERT_EQ(state_after(3s), Air::State::kOnAir);
  const NodeConfig& receiver = studio.show->nodes.at(id_of("a/receiver"));
  studio.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& batch) {
    return batch.path != kLan ||
           (sender.config().id != receiver.id && batch.peer.ip != receiver.paths.at(kLan).address.ip);
  };
  const Air::State state = state_after(3s);
  ASSERT_EQ(studio.shown(studio.leaving_in(0s)), "v1/cam1");
  EXPECT_EQ(state, Air::State::kUnheard);
}

}  // namespace
}  // namespace framelock::sim
