// Holders push their data to the replica that is sending it, and only repairs are fetched.
#include "fabric/fabric.h"
#include "show/placement.h"

namespace framelock::sim {
namespace {

const Id kOutput = id_of("two/out1");

/// Counts the packets of v2's cameras, which only two/out1 shows, that pass between the routers.
class Lan {
 public:
  struct Packets {
    double pushed = 0;
    double relayed = 0;
    double fetches = 0;
    std::set<Id> pushed_to;
  };

  explicit Lan(const Scene& scene) : fabric(scene) {
    fabric.tap_media([this](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
      if (sender.role != Role::kRouter) return true;
      batch.for_each_packet([&](Bytes bytes) { count(Packet::parse(bytes)->header, batch.peer); });
      return !loses_pushes || Packet::parse(batch.bytes)->header.kind != PacketKind::kSource;
    });
  }

  /// Symbols are given as a share of one camera's data in that time, and fetches for each frame.
  Packets between(Duration from, Duration to) {
    fabric.run_to(from);
    packets_ = {};
    fabric.run_to(to);
    const double frames = to_seconds(to - from) * fabric.show->rate.per_second();
    const double data = frames * usual_shape(*fabric.show, fabric.show->flows.at(id_of("v2/cam1"))).symbols;
    return {packets_.pushed / data, packets_.relayed / data, packets_.fetches / frames, packets_.pushed_to};
  }
  Id standby() const { return standby_of(*fabric.show, fabric.show->outputs.at(kOutput), id_of("a")); }

  Fabric fabric;
  bool loses_pushes = false;

 private:
  void count(const PacketHeader& header, const Address& to) {
    const Flow* flow = lookup(fabric.show->flows, header.flow);
    if (flow == nullptr || flow->site != id_of("v2")) return;
    ++(header.kind == PacketKind::kSource  ? packets_.pushed
       : header.kind == PacketKind::kRelay ? packets_.relayed
                                           : packets_.fetches);
    if (header.kind != PacketKind::kSource) return;
    for (const Id router : fabric.show->sites.at(id_of("a")).routers) {
      if (fabric.show->nodes.at(router).paths[kLan].address.ip == to.ip) packets_.pushed_to.insert(router);
    }
  }

  Packets packets_;
};

Scene scene_on(std::string network) { return {.seconds = 2, .mbps = 60, .network = std::move(network)}; }

TEST(Pushing, BringsTheFirstReplicaAllThatItLacksAndTheStandbyNothing) {
  Lan lan(scene_on("delay_ms = [20, 80], loss = 0"));
  const auto packets = lan.between(0s, 2s);
  EXPECT_THAT(packets.pushed, testing::AllOf(testing::Gt(0), testing::Lt(0.34)));
  EXPECT_LT(packets.relayed, 0.05);
  EXPECT_LT(packets.fetches, 0.5);
  EXPECT_THAT(packets.pushed_to, testing::ElementsAre(testing::Ne(lan.standby())));
  EXPECT_EQ(lan.fabric.finish().repeats, 0);
}

TEST(Pushing, LeavesOnlyWhatThePathsLoseToBeFetched) {
  Lan lan(scene_on("delay_ms = [20, 80], loss = 0.01"));
  EXPECT_LT(lan.between(0s, 2s).relayed, 0.08);
  EXPECT_EQ(lan.fabric.finish().repeats, 0);
}

TEST(Pushing, PassesOnOneCopyOfDataThatCameByTwoPathsAndNoneThatTheReplicaGetsItself) {
  Lan lan(scene_on("paths = 2, delay_ms = [10, 30], loss = 0"));
  const auto packets = lan.between(0s, 2s);
  EXPECT_LT(packets.pushed + packets.relayed, 0.38);
  EXPECT_LT(packets.fetches, 0.5);
}

TEST(Pushing, LeavesLittleToFetchAtTheEndOfAFrameThatCameInSlices) {
  Scene scene = scene_on("paths = 2, delay_ms = [30, 35], loss = 0");
  scene.seconds = 1;
  scene.mbps = 150;
  scene.video = ", scan = true";
  scene.delay_ms = 68;
  Lan lan(scene);
  EXPECT_LT(lan.between(0s, 1s).relayed, 0.5);
  EXPECT_EQ(lan.fabric.finish().repeats, 0);
}

Scene sliced_on_two_paths(double mbps, bool is_quickest_cut) {
  Scene scene = scene_on("paths = 2, loss = 0");
  scene.links = R"({ between = ["v2", "a"], paths = [1], delay_ms = 24 },
                   { between = ["v2", "a"], paths = [2], delay_ms = 28 },
                   { between = ["v1", "a"], delay_ms = 20 })";
  if (is_quickest_cut) scene.events = R"({ at_s = 0.1, do = "cut", site = "v2", paths = [1] })";
  scene.seconds = 0.4;
  scene.mbps = mbps;
  scene.cameras = 1;
  scene.video = ", scan = true";
  scene.delay_ms = 69;
  return scene;
}

TEST(Pushing, OfLargeFramesBringsEachReplicaOnlyTheThirdThatItLacks) {
  Lan lan(sliced_on_two_paths(700, false));
  const auto packets = lan.between(0s, 400ms);
  EXPECT_LT(packets.pushed + packets.relayed, 0.85);
  EXPECT_EQ(lan.fabric.finish().repeats, 0);
}

TEST(Pushing, OfSmallerFramesAlsoGoesOnWhenTheQuickestPathIsCut) {
  Lan lan(sliced_on_two_paths(300, true));
  EXPECT_GT(lan.between(140ms, 220ms).pushed, 0.5);
  EXPECT_EQ(lan.fabric.finish().repeats, 0);
}

TEST(Pushing, OfLargeFramesGoesOnFromTheMomentThatTheQuickestPathIsCut) {
  Lan lan(sliced_on_two_paths(700, true));
  bool is_sliced = false;
  EXPECT_GT(lan.between(140ms, 220ms).pushed, 0.5);
  lan.fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    is_sliced |= sender.name == "v2" && Packet::parse(batch.bytes)->header.scan != 0;
    return true;
  });
  EXPECT_EQ(lan.fabric.finish().repeats, 0);
  EXPECT_TRUE(is_sliced);
}

TEST(Pushing, CostsNoFrameWhenEveryPushIsLost) {
  Scene scene = scene_on("delay_ms = [20, 80], loss = 0.01");
  scene.delay_ms = 120;
  Lan lan(scene);
  lan.loses_pushes = true;
  EXPECT_GT(lan.between(0s, 2s).pushed, 0);
  EXPECT_EQ(lan.fabric.finish().repeats, 0);
}

TEST(Pushing, EndsAtACutThoughTheCameraIsStillCarried) {
  Scene scene = scene_on("delay_ms = 30, loss = 0");
  scene.production += R"(, carry = "all")";
  const double with_no_cut = Lan(scene).between(0s, 2s).pushed;
  scene.operators = "per_minute = 900, zipf = 0";
  Lan lan(scene);
  EXPECT_LE(lan.between(0s, 2s).pushed, with_no_cut * 1.1);
  EXPECT_GT(lan.fabric.finish().acked, 10);
}

TEST(Pushing, StopsWhileOnlyTwoRoutersAreLeftAndResumes) {
  for (const char* router : {"a/r1", "a/r2", "a/r3"}) {
    Scene scene = scene_on("delay_ms = 30, loss = 0");
    scene.seconds = 4;
    scene.mbps = 20;
    scene.events = fmt::format(R"({{ at_s = 0.2, for_s = 1, do = "kill", node = "{}" }})", router);
    Lan lan(scene);
    EXPECT_EQ(lan.between(500ms, 1200ms).pushed, 0) << router;
    const auto later = lan.between(3500ms, 4s);
    EXPECT_GT(later.pushed, 4 * later.relayed) << router;
    EXPECT_EQ(lan.fabric.finish().repeats, 0);
  }
}

TEST(Pushing, StopsWhileTheRoutersPortsAreFull) {
  Scene scene = scene_on("delay_ms = 30, loss = 0");
  scene.events =
      R"({ at_s = 0.2, do = "limit", node = ["a/r1", "a/r2", "a/r3"], inbound = true, mbps = 90 })";
  Lan lan(scene);
  const auto packets = lan.between(1s, 2s);
  EXPECT_EQ(packets.pushed, 0);
  EXPECT_GT(packets.relayed, 0);
}

}  // namespace
}  // namespace framelock::sim
