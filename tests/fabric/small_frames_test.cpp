// Cameras whose frames fit in one packet, where the cost is in packets and wake-ups and not in bytes.
#include "fabric/fabric.h"
#include "media/decryptor.h"

namespace framelock::sim {
namespace {

/// The hub has routers that are in neither production.
Scene small_scene(std::string network, std::string events = {}) {
  return {.seconds = 3,
          .mbps = 0.25,
          .hubs = R"({ name = "a", routers = 7 })",
          .network = std::move(network),
          .events = std::move(events)};
}

TEST_P(Protected, AOnePacketFrameTakesFiveShortPacketsAndNoFetching) {
  Fabric fabric(small_scene(network("delay_ms = [20, 80], loss = 0")));
  fabric.run_to(0s);
  std::map<std::pair<Id, FrameNumber>, int> packets;
  fabric.tap_media([&](const NodeConfig& /*sender*/, const Address& /*from*/, const Batch& batch) {
    batch.for_each_packet([&](Bytes bytes) {
      const PacketHeader header = Packet::parse(bytes)->header;
      EXPECT_THAT(header.kind, testing::AnyOf(PacketKind::kSource, PacketKind::kOutput));
      EXPECT_LT(bytes.size(), 750);
      ++packets[{header.flow, header.frame()}];
    });
    return true;
  });
  fabric.finish();
  for (const auto& [frame, count] : packets)
    EXPECT_LE(count, fabric.show->cameras.contains(frame.first) ? 5 : 2);
}

TEST_P(Protected, AOnePacketFrameRidesOutAnyRouterOrPathWithNoTimeToResend) {
  std::vector<std::string> faults;
  for (int router = 1; router <= 7; ++router)
    faults.push_back(fmt::format(R"(do = "kill", node = "a/r{}")", router));
  for (int path = 1; path <= 4; ++path)
    faults.push_back(fmt::format(R"(do = "cut", site = "a", paths = [{}])", path));
  for (const std::string& fault : faults) {
    SCOPED_TRACE(fault);
    Scene scene = small_scene(network("delay_ms = 60"), fmt::format("{{ at_s = 1, for_s = 1, {} }}", fault));
    scene.delay_ms = 100;
    scene.operators = "per_minute = 300";
    Fabric(scene).finish();
  }
}

TEST(OnePacketFrames, AreFetchedOnlyOnceAFrameWhileNothingComes) {
  Fabric fabric(small_scene("delay_ms = 30", R"({ at_s = 1, do = "kill", node = "v1", excuses = ["v1"] })"));
  fabric.run_to(0s);
  std::map<std::tuple<Id, Address, Id, FrameNumber>, int> pulls;
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    batch.for_each_packet([&](Bytes bytes) {
      const PacketHeader header = Packet::parse(bytes)->header;
      if (header.kind == PacketKind::kFetch) ++pulls[{sender.id, batch.peer, header.flow, header.frame()}];
    });
    return true;
  });
  fabric.finish();
  ASSERT_GT(pulls.size(), 100);
  for (const auto& [frame, count] : pulls) EXPECT_EQ(count, 1);
}

// The answer comes a few ms before the marker, to a worker that is patient and does not make the output.
TEST(OnePacketFrames, AreAiredWhenTheOnlyFetchIsAnsweredAtTheLastMoment) {
  Scene scene = small_scene("delay_ms = 10, loss = 0");
  scene.hubs = R"({ name = "a", workers = 3 })";
  scene.video = ", sound_channels = 2";
  scene.fps = "60";
  Fabric fabric(scene);
  fabric.run_to(0s);
  const Output& output = fabric.show->outputs.at(id_of("one/out1"));
  const Production& production = fabric.show->productions.at(output.production);
  const auto is_at_a_replica = [&](const Batch& batch) {
    return std::ranges::any_of(output.replicas, [&](Id replica) {
      return fabric.show->nodes.at(replica).paths.at(batch.path).address.ip == batch.peer.ip;
    });
  };
  int late_answers = 0;
  fabric.tap_media([&](const NodeConfig& /*sender*/, const Address& /*from*/, const Batch& batch) {
    const PacketHeader header = Packet::parse(batch.bytes.first(batch.packet_bytes))->header;
    if (header.flow != output.initial.front()) return true;
    const Duration left = production.due(fabric.show->rate, header.frame()) - fabric.world.now();
    late_answers += header.kind == PacketKind::kRelay && left < 7ms ? 1 : 0;
    return header.kind != PacketKind::kSource || !is_at_a_replica(batch);
  });
  EXPECT_EQ(fabric.finish().repeats, 0);
  EXPECT_GT(late_answers, 10);
}

TEST(OnePacketFrames, AreResentWhenEveryCopyOfAFrameIsLost) {
  Fabric fabric(small_scene("delay_ms = 30, loss = 0"));
  fabric.run_to(0s);
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    const FrameNumber frame = Packet::parse(batch.bytes)->header.frame();
    return sender.role != Role::kVenue || frame % 40 != 0 ||
           fabric.world.now() > fabric.show->rate.capture(frame + 1);
  });
  fabric.finish();
  EXPECT_GT(fabric.sum("v1", "media_packets_resent_total"), 0);
}

}  // namespace
}  // namespace framelock::sim
