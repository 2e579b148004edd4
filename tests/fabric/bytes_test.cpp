// What a venue sends, beyond the frames that are shown.
#include "fabric/fabric.h"

namespace framelock::sim {
namespace {

/// The packets of each frame that v1 sends from the drill's zero on, by flow.
using PacketsSent = std::map<Id, std::map<FrameNumber, std::size_t>>;

void count_packets(Fabric& fabric, PacketsSent& sent) {
  fabric.run_to(0s);
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    const PacketHeader header = Packet::parse(batch.bytes).value().header;
    if (sender.site == id_of("v1")) sent[header.flow][header.frame()] += packets_in(batch);
    return true;
  });
}

TEST(Bytes, ACameraThatLeavesTheAirStopsAsSoonAsTheWordCanReachItsVenue) {
  Fabric fabric({.seconds = 10,
                 .mbps = 1,
                 .cameras = 200,
                 .operators = "per_minute = 240, zipf = 0, preview_share = 0"});
  PacketsSent sent;
  count_packets(fabric, sent);
  fabric.finish();

  std::map<Id, std::map<FrameNumber, Id>> cuts;  // By output.
  for (const drill::Switch& take : fabric.record().switches) {
    for (const auto& [output, cameras] : take.changes) cuts[output][take.frame] = cameras.front();
  }
  std::vector<FrameNumber> overruns;
  for (const auto& [output, cameras] : cuts) {
    for (auto cut = cameras.begin(); std::next(cut) != cameras.end(); ++cut) {
      if (sent.contains(cut->second))
        overruns.push_back(sent.at(cut->second).rbegin()->first + 1 - std::next(cut)->first);
    }
  }
  ASSERT_GT(overruns.size(), 10);
  std::ranges::sort(overruns);
  // Those captured within the delay of 200 ms, less the lead, and in the 30 ms of the way.
  EXPECT_LE(overruns[overruns.size() * 3 / 4], 11);
}

TEST(Bytes, ACopyHasItsFullParityWhetherOrNotAnotherHubGetsOneToo) {
  Fabric fabric(
      {.seconds = 2,
       .mbps = 300,
       .cameras = 1,
       .hubs = R"({ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 })",
       .production = R"(survive = "hub", deliver = ["a", "b"])",
       .events = R"({ at_s = 0.5, do = "kill", node = "b/r1" })"});
  PacketsSent sent;
  count_packets(fabric, sent);
  const FrameNumber zero = fabric.show->rate.frame_at(fabric.world.now());
  fabric.finish();
  const Shape shape(750'000, symbol_bytes(*fabric.show));
  const auto parity_rows = [&](FrameNumber frame, std::size_t copies) {
    return (sent.at(id_of("v1/cam1")).at(frame) / copies - shape.symbols) / shape.blocks;
  };
  EXPECT_EQ(parity_rows(zero + 10, 2), 12);
  EXPECT_EQ(parity_rows(zero + 90, 1), 12);
}

}  // namespace
}  // namespace framelock::sim
