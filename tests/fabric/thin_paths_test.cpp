// Paths that are too thin for all that is on air. Venue v1 has five cameras of 5 Mbit/s: the programme, which
// is "one/out1", and four that rank below it.
#include <gtest/gtest-spi.h>

#include "fabric/fabric.h"

namespace framelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr double kThinMbps = 12;

/// Path 2 is thin, and path 1 is cut from 4 s to 10 s.
Scene beside_fibre(std::string_view link_keys = "") {
  return {.seconds = 13,
          .mbps = 5,
          .cameras = 5,
          .delay_ms = 400,
          .network = "paths = 2, delay_ms = 8, jitter_ms = 3, loss = 0.002",
          .links = fmt::format(R"({{ between = ["v1", "a"], paths = [2], delay_ms = 25 {} }})", link_keys),
          .events = R"({ at_s = 0, do = "limit", site = "v1", paths = [2], mbps = 12, queue_ms = 150 },
                       { at_s = 4, for_s = 6, do = "cut", site = "v1", paths = [1], excuses = ["v1"] })",
          .more_productions = R"({ name = "replay", venues = ["v1"], outputs = 3, delay_ms = 400 })"};
}

/// For each output that had any, its repeats among the frames that were played from `begin` up to `end`.
std::map<std::string, int> repeats(Fabric& fabric, Duration begin, Duration end) {
  const ShowTime zero = World::kStart + Fabric::kOpening;
  fabric.run_to(end);
  std::map<std::string, int> counts;
  for (const auto& [key, stream] : fabric.record().streams) {
    for (const drill::Row& row : stream.rows) {
      if (key.handed_on() && !row.picture && row.at >= zero + begin && row.at < zero + end)
        ++counts[fabric.show->name_of(key.output)];
    }
  }
  return counts;
}

/// What v1's gateways put on a path, from now until `end`, with IP and UDP headers.
double mbps_until(Fabric& fabric, Duration end, Path path) {
  double bytes = 0;
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    if (sender.name.starts_with("v1") && batch.path == path)
      bytes += static_cast<double>(batch.bytes.size() + packets_in(batch) * header_bytes(batch.peer));
    return true;
  });
  const ShowTime began = fabric.world.now();
  fabric.run_to(end);
  fabric.world.tap = {};
  return bytes / bytes_in(1, fabric.world.now() - began);
}

void expect_only_the_programme_to_last(Fabric& fabric, int most_repeats_at_the_cut = 0) {
  fabric.run_to(5s);
  EXPECT_LE(mbps_until(fabric, 9s, 2), kThinMbps);
  EXPECT_THAT(fabric.alarms("v1", "congested"), HasSubstr("Shed, though on air"));
  EXPECT_THAT(fabric.alarms("a", "output_shed"), HasSubstr("replay/out3"));
  EXPECT_LE(mbps_until(fabric, 13s, 2), kThinMbps);
  EXPECT_THAT(repeats(fabric, 0s, 4s), testing::IsEmpty());
  EXPECT_LE(repeats(fabric, 4s, 5s)["one/out1"], most_repeats_at_the_cut);
  EXPECT_THAT(repeats(fabric, 5s, 11s), Not(Contains(testing::Key("one/out1"))));
  EXPECT_THAT(repeats(fabric, 11s, 13s), testing::IsEmpty());
}

TEST(ThinPath, IsFoundAndKeptForTheProgramme) {
  Fabric fabric(beside_fibre());
  fabric.run_to(-1s);
  EXPECT_GT(mbps_until(fabric, 0s, 2), 4 * kThinMbps);
  fabric.run_to(1s);
  EXPECT_LE(mbps_until(fabric, 4s, 2), kThinMbps);
  EXPECT_THAT(fabric.alarms("v1", "congested"), HasSubstr("Path 2 to a is full"));
  expect_only_the_programme_to_last(fabric);
}

TEST(ThinPath, ThatIsStatedIsNeverOverfilled) {
  Fabric fabric(beside_fibre(", capacity_mbps = 12"));
  fabric.run_to(-1s);
  EXPECT_THAT(mbps_until(fabric, 4s, 2), testing::AllOf(testing::Gt(kThinMbps / 2), testing::Le(kThinMbps)));
  expect_only_the_programme_to_last(fabric);
}

TEST(ThinPath, ThatIsABackupCarriesNothingUntilItIsNeeded) {
  Fabric fabric(beside_fibre(", capacity_mbps = 12, backup = true"));
  fabric.run_to(-1s);
  EXPECT_EQ(mbps_until(fabric, 4s, 2), 0);
  EXPECT_EQ(fabric.alarms("v1", "congested"), "");
  // What was on its way must be resent, through the little room that is left.
  expect_only_the_programme_to_last(fabric, 3);
  EXPECT_EQ(mbps_until(fabric, 14s, 2), 0);
}

TEST(ThinPath, ThatHasWidenedSoonCoversEveryOutputAgain) {
  Scene scene = beside_fibre();
  scene.seconds = 9;
  scene.events =
      R"({ at_s = 0, for_s = 4, do = "limit", site = "v1", paths = [2], mbps = 12, queue_ms = 150 },
                    { at_s = 7, do = "cut", site = "v1", paths = [1] })";
  Fabric fabric(scene);
  fabric.run_to(7s);
  EXPECT_EQ(fabric.alarms("v1", "congested"), "");
  fabric.finish();
}

TEST(ThinPath, ALineThatFallsShortCostsOnlyTheLastOutputs) {
  Scene scene = beside_fibre();
  scene.network = "paths = 1, delay_ms = 20, jitter_ms = 3, loss = 0";
  scene.links = "";
  scene.mbps = 20;
  scene.events = R"({ at_s = 0, for_s = 8, do = "limit", site = "v1", mbps = 95, excuses = ["v1"] })";
  Fabric fabric(scene);
  const auto lost = repeats(fabric, 2s, 8s);
  EXPECT_THAT(lost, Contains(testing::Key("replay/out3")));
  EXPECT_THAT(lost, testing::Each(testing::Key(testing::AnyOf("replay/out2", "replay/out3"))));
  EXPECT_THAT(repeats(fabric, 11s, 13s), testing::IsEmpty());
}

// Spare protection goes, but nothing is shed on a measure that may be a few percent short.
TEST(ThinPath, PathsThatOnlyJustCarryEveryOutputShedNone) {
  for (int seed = 1; seed <= 4; ++seed) {
    Fabric fabric({.seconds = 5,
                   .mbps = 20,
                   .events = R"({ at_s = 0, do = "limit", site = "v1", mbps = 19 })",
                   .seed = seed});
    EXPECT_EQ(fabric.first_alarm("a", "output_shed", 5s), "") << seed;
    EXPECT_THAT(fabric.alarms("v1", "congested"), Not(HasSubstr("Mbit/s"))) << seed;
  }
}

TEST(KnownBug, APolicerThatIsNotStatedCostsOnlyTheLastOutputs) {
  Scene scene = beside_fibre();
  scene.network = "paths = 1, delay_ms = 20";
  scene.links = "";
  scene.mbps = 20;
  scene.events = R"({ at_s = 0, do = "limit", site = "v1", mbps = 60, burst_bytes = 50000 })";
  Fabric fabric(scene);
  const int of_the_programme = repeats(fabric, 6s, 12s)["one/out1"];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(of_the_programme, 0), "of_the_programme");
}

TEST(StatedCapacity, TwinsShareItAndASurvivorHasItAll) {
  constexpr double kStatedMbps = 60;
  Fabric fabric({.seconds = 6,
                 .cameras = 12,
                 .production = R"(survive = "router", carry = "all")",
                 .network = "paths = 2, delay_ms = 30",
                 .links = R"({ between = ["v1", "*"], capacity_mbps = 60 })",
                 .events = R"({ at_s = 3, do = "kill", node = "v1/g2" })",
                 .gateways = 2});
  const auto limits = [&] {
    return fabric.sum("v1", "media_path_limit_bytes_per_second", {{"path", "1"}}) / bytes_in(1, 1s);
  };
  const auto fills_it = testing::AllOf(testing::Gt(0.6 * kStatedMbps), testing::Le(kStatedMbps));
  fabric.run_to(0s);
  EXPECT_THAT(mbps_until(fabric, 3s - 1ms, 1), fills_it);
  EXPECT_NEAR(limits(), kStatedMbps, 2);
  fabric.run_to(4s);
  EXPECT_THAT(mbps_until(fabric, 6s, 1), fills_it);
  EXPECT_NEAR(limits(), kStatedMbps, 2);
  fabric.finish(drill::kCarried);
}

}  // namespace
}  // namespace framelock::sim
