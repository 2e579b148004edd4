// Machines that have more work than cores. Production "one" has two outputs, and "many" six more.
#include <gtest/gtest-spi.h>

#include "fabric/fabric.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

Scene slowed(std::string_view nodes, int extra_us, int cameras = 8) {
  return {
      .seconds = 8,
      .mbps = 20,
      .cameras = cameras,
      .production = R"(survive = "router", carry = "all")",
      .events = fmt::format(R"({{ at_s = 0.5, for_s = 6, do = "slow_threads", node = "{}", extra_us = {} }})",
                            nodes, extra_us),
      .more_productions = R"({ name = "many", venues = ["v1"], outputs = 6 })"};
}

/// For each output that had any, its repeats in the next `span`.
std::map<std::string, int> repeats_in(Fabric& fabric, Duration span) {
  const ShowTime from = fabric.world.now();
  fabric.world.run_for(span);
  std::map<std::string, int> repeats;
  for (const auto& [key, stream] : fabric.record().streams) {
    for (const drill::Row& row : stream.rows) {
      if (key.handed_on() && !row.picture && row.at > from) ++repeats[fabric.show->name_of(key.output)];
    }
  }
  return repeats;
}

void expect_all_to_come_back(Fabric& fabric) {
  fabric.run_to(8s);
  EXPECT_THAT(repeats_in(fabric, 500ms), testing::IsEmpty());
  EXPECT_EQ(fabric.sum("v", "streams_shed"), 0);
  EXPECT_EQ(fabric.alarms("", "overloaded") + fabric.alarms("", "output_shed"), "");
}

struct Slowness {
  std::string nodes;
  int too_slow_for_carried_us = 0;
  int repeats_at_first = 0;  ///< On each output.
  int a_little_too_slow_us = 0;
};
void PrintTo(const Slowness& slowness, std::ostream* out) { *out << slowness.nodes; }

class Shedding : public testing::TestWithParam<Slowness> {};

TEST_P(Shedding, CarriedCamerasGoAndTheAirKeepsItsProtection) {
  Fabric fabric(slowed(GetParam().nodes, GetParam().too_slow_for_carried_us, 20));
  fabric.run_to(0s);
  // Routers must see it, and their word must get to the gateway, while their sockets fill.
  EXPECT_THAT(repeats_in(fabric, 1200ms),
              testing::Each(testing::Pair(testing::_, testing::Le(GetParam().repeats_at_first))));
  EXPECT_THAT(repeats_in(fabric, 4800ms), testing::IsEmpty());
  EXPECT_THAT(fabric.alarms(GetParam().nodes, "overloaded"),
              testing::AllOf(HasSubstr("carried: v1/cam"), Not(HasSubstr("on air"))));
  EXPECT_EQ(fabric.alarms("v", "congested"), "");
  EXPECT_LT(fabric.sum("v1", "streams_shed"), 12);
  expect_all_to_come_back(fabric);
}

TEST(SlowGateway, TheLastOutputsGoWholeAndTheRestAreCleanWithLessRepair) {
  Fabric fabric(slowed("v1", 35));
  std::size_t between_routers = 0;
  const Address receiver = fabric.show->nodes.at(id_of("a/receiver")).paths[kLan].address;
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    between_routers += sender.role == Role::kRouter && batch.peer.ip != receiver.ip ? packets_in(batch) : 0;
    return true;
  });
  fabric.run_to(-500ms);
  between_routers = 0;
  fabric.run_to(500ms);
  const std::size_t in_a_calm_second = between_routers;

  fabric.run_to(3500ms);
  between_routers = 0;
  const auto repeats = repeats_in(fabric, 3s);
  EXPECT_LT(between_routers, 3 * in_a_calm_second);
  ASSERT_THAT(repeats.size(), testing::AllOf(testing::Ge(1), testing::Le(4)));
  int number = 7 - static_cast<int>(repeats.size());
  for (const auto& [output, count] : repeats) {
    EXPECT_EQ(output, fmt::format("many/out{}", number++));
    EXPECT_EQ(count, 150) << output;
    EXPECT_THAT(fabric.alarms("a", "output_shed"), HasSubstr(output));
  }
  expect_all_to_come_back(fabric);
}

TEST_P(Shedding, ABriefStallOfABusyMachineShedsNothing) {
  Scene scene = slowed(GetParam().nodes, GetParam().too_slow_for_carried_us * 2 / 5, 20);
  for (const auto& [at_s, for_s] : {std::pair(1, 0.06), {2, 0.12}})
    scene.events += fmt::format(R"(, {{ at_s = {}, for_s = {}, do = "pause", node = "{}" }})", at_s, for_s,
                                GetParam().nodes);
  Fabric fabric(scene);
  fabric.run_to(900ms);
  EXPECT_EQ(fabric.first_alarm("", "overloaded", 3s), "");
}

TEST_P(Shedding, BeingLateShedsNothingWhileFramesAreInTime) {
  Scene scene = slowed(GetParam().nodes, 0, 20);
  scene.seconds = 3;
  scene.events =
      fmt::format(R"({{ at_s = 0.5, for_s = 0.3, do = "slow_threads", node = "{}", extra_us = {} }})",
                  GetParam().nodes, GetParam().a_little_too_slow_us);
  Fabric fabric(scene);
  fabric.run_to(0s);
  EXPECT_EQ(fabric.first_alarm("", "overloaded", 2s), "");
  EXPECT_EQ(fabric.finish().repeats, 0);
}

INSTANTIATE_TEST_SUITE_P(Machines, Shedding,
                         testing::Values(Slowness{"v1", 12, 0, 12}, Slowness{"a", 28, 6, 25}));

TEST(LargeShow, CarriedCamerasSetInOneByOneAndNoneIsShed) {
  Fabric fabric(
      {.seconds = 0.4, .mbps = 300, .cameras = 10, .production = R"(survive = "router", carry = "all")"});
  std::map<FrameNumber, int> beginning;
  std::set<Id> begun;
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    const PacketHeader header = Packet::parse(batch.bytes)->header;
    if (sender.name == "v1" && begun.insert(header.flow).second) ++beginning[header.frame()];
    return true;
  });
  EXPECT_EQ(fabric.first_alarm("", "overloaded", 0s), "");
  EXPECT_EQ(begun.size(), 10);
  EXPECT_GE(beginning.size(), 5);
  EXPECT_EQ(fabric.sum("v1", "streams_starting"), 0);
  fabric.finish();
}

TEST(SharedCores, ThreadsThatEachHaveTimeToSpareAreTooMuchForOneCore) {
  for (const int cores : {4, 1}) {
    Scene scene = slowed("shared", 4, 20);
    scene.hosts = fmt::format(R"({{ name = "shared", nodes = "*", cores = {} }})", cores);
    Fabric fabric(scene);
    fabric.run_to(0s);
    EXPECT_THAT(repeats_in(fabric, 3s), testing::IsEmpty());
    EXPECT_EQ(fabric.sum("v", "streams_shed") > 0, cores == 1);
  }
}

// With three outputs shed, two routers only just keep up and the third is behind.
TEST(Routers, OutputsThatAreNotShedLoseNoFrame) {
  Fabric fabric(slowed("a", 60));
  fabric.run_to(3500ms);
  const auto repeats = repeats_in(fabric, 3s);
  EXPECT_THAT(repeats.size(), testing::AllOf(testing::Ge(3), testing::Le(4)));
  int number = 7 - static_cast<int>(repeats.size());
  for (const auto& [output, count] : repeats) {
    EXPECT_EQ(output, fmt::format("many/out{}", number++));
    EXPECT_EQ(count, 150) << output;
  }
  expect_all_to_come_back(fabric);
}

TEST(Routers, KnownBugAnOverloadCostsTheFirstOutputsNoFrameAsItBegins) {
  Fabric fabric(slowed("a", 60));
  fabric.run_to(0s);
  ASSERT_THAT(repeats_in(fabric, 400ms), testing::IsEmpty());
  auto repeats = repeats_in(fabric, 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats["one/out1"] + repeats["one/out2"] + repeats["many/out1"], 0),
                          "repeats");
}

/// Of hub a's routers only the first makes outputs. Carried cameras are spread over all three.
TEST(Routers, ThatOnlyHoldSharesShedWhatTheyCannotCarry) {
  const auto scene_with_slow = [](std::string_view routers) -> Scene {
    return {
        .seconds = 2,
        .mbps = 20,
        .cameras = 20,
        .hubs = R"({ name = "a" }, { name = "b", routers = 1 }, { name = "c", routers = 1 })",
        .production = R"(survive = "hub", carry = "all", routers = ["a/r1", "b/r1", "c/r1"])",
        .events = fmt::format(R"({{ at_s = 0, do = "slow_threads", node = {}, extra_us = 400 }})", routers)};
  };
  const auto shed_in = [](Fabric& fabric) {
    fabric.run_to(2s);
    return fabric.sum("v1", "streams_shed");
  };
  {
    Fabric fabric(scene_with_slow(R"("a/r1")"));
    ASSERT_GT(shed_in(fabric), 0);
  }
  Fabric fabric(scene_with_slow(R"(["a/r2", "a/r3"])"));
  EXPECT_GT(shed_in(fabric), 0);
  fabric.finish(drill::kCarried);
}

TEST(Routers, ThatLagALittleShedNoOutputForAVenuesTrouble) {
  for (const auto* trouble :
       {R"(do = "cut")", R"(do = "delay", extra_ms = 400)", R"(do = "loss", loss = 0.6)"}) {
    Scene scene{.mbps = 5,
                .delay_ms = 250,
                .production = R"(survive = "router", slack_ms = 80)",
                .events = fmt::format(R"({{ at_s = 1, for_s = 3, site = "v2", {} }})", trouble),
                .more_productions =
                    R"({ name = "more", venues = ["v2"], outputs = 2, delay_ms = 250, slack_ms = 80 })"};
    for (int stop = 0; stop < 120; ++stop)
      scene.events += fmt::format(R"(, {{ at_s = {}, for_s = 0.02, do = "pause", node = ["a/r1", "a/r2"] }})",
                                  0.038 * stop);
    Fabric fabric(scene);
    fabric.run_to(0s);
    EXPECT_EQ(fabric.first_alarm("a", "output_shed", 5s), "") << trouble;
  }
}

TEST(Recovered, ARouterStandsInForTheOtherReplica) {
  Fabric fabric(
      {.seconds = 8,
       .hubs = R"({ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 })",
       .production = R"(survive = "hub")",
       .events = R"({ at_s = 0, for_s = 4, do = "slow_threads", node = "a/r1", extra_us = 150 },
                              { at_s = 6, do = "kill", node = "b/r1" })"});
  ASSERT_NE(fabric.first_alarm("a/r1", "output_shed", 5900ms), "");
  EXPECT_THAT(repeats_in(fabric, 2s), testing::IsEmpty());
}

TEST(Recovered, AGatewayStandsInForItsTwin) {
  Fabric fabric({.seconds = 8,
                 .events = R"({ at_s = 0, for_s = 4, do = "slow_threads", node = "v1/g1", extra_us = 1500 },
                              { at_s = 6, do = "kill", node = "v1/g2" })",
                 .gateways = 2});
  ASSERT_THAT(fabric.first_alarm("v1/g1", "overloaded", 5900ms), HasSubstr("on air"));
  EXPECT_THAT(repeats_in(fabric, 2s), testing::IsEmpty());
}

// Jitter breaks up every batch of packets, which leaves a router's one worker little time for fetches.
TEST(Routers, KeepUpWithColdCutsInABurstOfJitter) {
  Fabric({.seconds = 3,
          .mbps = 80,
          .cameras = 24,
          .delay_ms = 295,
          .hubs = R"({ name = "a", workers = 1 })",
          .production = R"(survive = "router", layers = 2)",
          .network = "delay_ms = [20, 80]",
          .events = R"({ at_s = 0, for_s = 2, do = "jitter", site = "v1", extra_ms = 150 },
                       { at_s = 0.5, for_s = 1, do = "burst", switches = 30 })",
          .seed = 3,
          .hosts = R"({ name = "all", nodes = "*", cores = 16 })"})
      .finish();
}

}  // namespace
}  // namespace framelock::sim
