// Lines on which probes and media fare differently: one-way queues, a route for each port, and policers.
#include "fabric/fabric.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;
using Kind = NetworkEvent::Kind;

constexpr std::array kRouters{"a/r1", "a/r2", "a/r3"};

/// Frames that the receivers have repeated, of those that were played from `begin` up to `end`.
int repeats(Fabric& fabric, Duration begin, Duration end) {
  const ShowTime zero = World::kStart + Fabric::kOpening;
  fabric.run_to(end);
  int count = 0;
  int frames = 0;
  for (const auto& [key, stream] : fabric.record().streams) {
    for (const drill::Row& row : stream.rows) {
      if (!key.handed_on() || row.at < zero + begin || row.at >= zero + end) continue;
      ++frames;
      count += row.picture ? 0 : 1;
    }
  }
  EXPECT_GT(frames, 0);
  return count;
}

/// What v1 offers to a path, from now until `end`.
double mbps_until(Fabric& fabric, Duration end, Path path) {
  const auto bytes = [&] {
    return fabric.sum("v1", "media_path_bytes_total", {{"path", std::to_string(path)}});
  };
  const double before = bytes();
  const ShowTime began = fabric.world.now();
  fabric.run_to(end);
  return (bytes() - before) / bytes_in(1, fabric.world.now() - began);
}

void delay_media(Fabric& fabric, const char* node, Path path, Duration delay) {
  const NodeConfig& config = fabric.show->nodes.at(id_of(node));
  for (int worker = 1; worker <= config.workers; ++worker)
    fabric.world.port_delays[config.paths.at(path).address.plus(worker)] = delay;
}

/// A download fills the way from the hub to v1, by 3 ms in every 20, and empties it at `end`.
void fill_the_way_back(Fabric& fabric, const std::vector<Path>& paths, Duration end) {
  for (int step = 0; step < 100; ++step) {
    fabric.world.impair({.kind = Kind::kDelay,
                         .at = step * 20ms,
                         .lasts = end - step * 40ms,
                         .site = id_of("a"),
                         .other = id_of("v1"),
                         .paths = paths,
                         .one_way = true,
                         .extra = 3ms});
  }
}

/// The gateway takes only the two quickest of four paths, though any would do.
Scene with_little_in_hand(double seconds) {
  Scene scene{.seconds = seconds, .delay_ms = 85};
  for (int path = 0; const int ms : {50, 52, 60, 62})
    scene.links += fmt::format(R"({{ between = ["v1", "a"], paths = [{}], delay_ms = {} }},)", ++path, ms);
  return scene;
}

TEST(Lines, AQueueOnTheWayBackCostsNoFrame) {
  Fabric fabric({.seconds = 12, .network = "paths = 2, delay_ms = [60, 70]"});
  fabric.run_to(0s);
  fill_the_way_back(fabric, {}, 10s);
  fabric.run_to(5s);
  EXPECT_GT(std::ranges::max(fabric.values("v1", "link_delay_seconds", {{"peer", "a/r1"}})), 0.2);
  EXPECT_THAT(fabric.values("v1", "media_path_delay_seconds"), testing::Each(testing::Lt(0.08)));
  EXPECT_EQ(repeats(fabric, 0s, 12s), 0);
}

TEST(Lines, APathWithAQueueOnItsWayBackStaysInUse) {
  Fabric fabric({.seconds = 8, .network = "paths = 2, delay_ms = [60, 70]"});
  fabric.run_to(0s);
  const double usual = mbps_until(fabric, 1s, 2);
  fill_the_way_back(fabric, {2}, 1min);
  fabric.run_to(5s);
  EXPECT_NEAR(mbps_until(fabric, 6s, 2), usual, usual / 5);
  fabric.world.impair({.kind = Kind::kCut, .site = id_of("v1"), .paths = {1}});
  EXPECT_EQ(repeats(fabric, 0s, 8s), 0);
}

TEST(Lines, PathsOnWhichOnlyMediaIsLateAreNamedAndLeftOutUntilTheyMend) {
  Fabric fabric(with_little_in_hand(12));
  const auto delay_the_quickest = [&](Duration delay) {
    for (const char* router : kRouters) {
      for (const Path path : {1, 2}) delay_media(fabric, router, path, delay);
    }
  };
  fabric.run_to(0s);
  const double usual = mbps_until(fabric, 1s, 1);
  fabric.run_to(2s);
  delay_the_quickest(35ms);
  EXPECT_GT(repeats(fabric, 2s, 3500ms), 0);
  EXPECT_LT(mbps_until(fabric, 8s, 1), usual / 4);
  EXPECT_THAT(fabric.alarms("v1", "path_late"), HasSubstr("on path 2 to a/r1"));
  delay_the_quickest(0ms);
  fabric.run_to(9s);
  // The two have failed together, so each of three paths now carries enough to do alone.
  EXPECT_NEAR(mbps_until(fabric, 10s, 1), 2 * usual, usual / 5);
  EXPECT_NEAR(mbps_until(fabric, 11s, 3), 2 * usual, usual / 5);
  EXPECT_EQ(fabric.alarms("v1", "path_late"), "");
  EXPECT_EQ(repeats(fabric, 3500ms, 12s), 0);
}

TEST(Lines, LanesThatAreLateToSomeRoutersAreLeftOut) {
  Fabric fabric(with_little_in_hand(8));
  for (const auto& [router, path] : {std::pair{0, 1}, {1, 1}, {1, 2}, {2, 2}, {0, 3}})
    delay_media(fabric, kRouters.at(router), path, 35ms);
  EXPECT_EQ(repeats(fabric, 1s, 8s), 0);
}

TEST(Lines, APathThatWasLateCoversForTheOnlyOtherAsSoonAsItHasMended) {
  Fabric(
      {.seconds = 6,
       .delay_ms = 110,
       .network = "paths = 2, delay_ms = 55",
       .events =
           R"({ at_s = 1, for_s = 3, do = "delay", site = "v1", paths = [1], one_way = true, extra_ms = 60 },
                       { at_s = 4.1, do = "cut", site = "v1", paths = [2] })"})
      .finish();
}

TEST(Lines, DuplicatesDoNotHideLoss) {
  Fabric fabric({.mbps = 20,
                 .network = "delay_ms = 30, loss = 0.08",
                 .events = R"({ at_s = 0, do = "duplicate", site = "v1", share = 0.1 })"});
  fabric.run_to(5s);
  EXPECT_NEAR(fabric.sum("v1", "media_path_lost_total") / fabric.sum("v1", "media_path_packets_total"), 0.08,
              0.01);
}

TEST(Lines, WhereBatchesVanishPacketsLeaveSingly) {
  for (const char* sender : {"v1", "v"}) {
    Fabric fabric({.seconds = 10, .network = "paths = 2, delay_ms = 30"});
    fabric.run_to(0s);
    // With the second, one packet of each batch gets through.
    fabric.tap_media([&](const NodeConfig& node, const Address& from, const Batch& batch) {
      if (node.name != "v1" || packets_in(batch) == 1) return true;
      const Bytes first = batch.bytes.first(batch.packet_bytes);
      if (node.name != sender)
        fabric.world.inject({from, batch.peer, {first.begin(), first.end()}, first.size()});
      return false;
    });
    EXPECT_GT(repeats(fabric, 0s, 4s), 0);
    EXPECT_EQ(repeats(fabric, 4s, 10s), 0);
    EXPECT_THAT(fabric.alarms("v1", "path_limited"), HasSubstr("GSO"));
    EXPECT_EQ(fabric.alarms("v1", "path_blocked"), "");
  }
}

Scene policed(double mbps, double burst_bytes) {
  return {.seconds = 40,
          .mbps = 20,
          .network = "paths = 2, delay_ms = [50, 60]",
          .events = fmt::format(R"({{ at_s = 0, do = "limit", site = "v1", mbps = {}, burst_bytes = {} }})",
                                mbps, burst_bytes)};
}

TEST(Lines, AStatedCapacityIsKeptToInBurstsOfUnderAMillisecond) {
  Scene scene = policed(200, 25'000);
  scene.links = R"({ between = ["v1", "*"], capacity_mbps = 200 })";
  scene.network += ", loss = 0";
  scene.seconds = 5;
  Fabric fabric(scene);
  fabric.finish();
  EXPECT_EQ(fabric.sum("v1", "media_path_lost_total"), 0);
}

TEST(Lines, APolicerOfBurstsIsFound) {
  Fabric fabric(policed(200, 14'000));
  EXPECT_GT(repeats(fabric, 0s, 4s), 0);
  EXPECT_EQ(repeats(fabric, 4s, 40s), 0);
  EXPECT_THAT(fabric.alarms("v1", "path_limited"), HasSubstr("policer"));
}

TEST(Lines, APolicerBelowTheUsualRateGetsFewerBytes) {
  for (const double burst_bytes : {14'000, 100'000, 1'000'000}) {
    SCOPED_TRACE(burst_bytes);
    Fabric fabric(policed(38, burst_bytes));
    fabric.run_to(-1s);
    EXPECT_GT(mbps_until(fabric, 0s, 1), 50);
    fabric.run_to(5s);
    EXPECT_LT(mbps_until(fabric, 40s, 1), 38);
    EXPECT_LT(repeats(fabric, 5s, 40s), 35) << "of 3,500";
  }
}

TEST(Lines, ALimitIsLiftedWhenItsPolicerHasGone) {
  Scene scene = policed(38, 100'000);
  scene.events.insert(1, "for_s = 6,");
  scene.seconds = 60;
  Fabric fabric(scene);
  EXPECT_THAT(fabric.first_alarm("v1", "path_limited", 6s), HasSubstr("policer"));
  fabric.run_to(50s);
  EXPECT_EQ(fabric.alarms("v1", "path_limited") + fabric.alarms("v1", "congested"), "");
}

TEST(Lines, APolicerOnOnePathLeavesNoLimitBehindForWhenTheOtherIsCut) {
  Scene scene = policed(38, 100'000);
  scene.events.insert(1, "for_s = 4, paths = [1],");
  scene.events += R"(, { at_s = 4.5, do = "cut", site = "v1", paths = [2] })";
  scene.seconds = 7;
  Fabric(scene).finish();
}

TEST(Lines, OutagesAreNotTakenForAPolicer) {
  Fabric fabric({.seconds = 25, .network = "paths = 2, delay_ms = [60, 70]"});
  fabric.run_to(0s);
  for (Path turn = 0; turn < 10; ++turn) {
    fabric.world.impair({.kind = Kind::kCut,
                         .at = turn * 2500ms,
                         .lasts = 1300ms,
                         .site = id_of("v1"),
                         .paths = {static_cast<Path>(1 + turn % 2)}});
  }
  EXPECT_EQ(fabric.first_alarm("v1", "path_limited", 25s), "");
  fabric.finish();
}

TEST(Lines, ALossyLineIsNotTakenForAPolicer) {
  for (const char* loss : {"loss = 0.06", "loss = 0.15, loss_burst = 4", "loss = 0.3"}) {
    SCOPED_TRACE(loss);
    Fabric fabric(
        {.seconds = 15, .events = fmt::format(R"({{ at_s = 0, do = "loss", site = "v1", {} }})", loss)});
    for (Duration time = 0s; time < 15s; time += 100ms) {
      fabric.run_to(time);
      Machine& gateway = fabric.world.machine(id_of("v1"));
      const Status status = gateway.node()->status(gateway.now());
      ASSERT_EQ(std::ranges::count(status.metrics, "media_path_limit_bytes_per_second", &Metric::name), 0);
    }
  }
}

}  // namespace
}  // namespace framelock::sim
