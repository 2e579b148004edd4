// What a venue sends, beyond the frames that are shown.
#include "fabric/fabric.h"
#include "show/placing/placement.h"

namespace framelock::sim {
namespace {

constexpr double kTooShortForThinCopies = 160;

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
       .delay_ms = kTooShortForThinCopies,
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
  EXPECT_EQ(parity_rows(zero + 10, 2), 13);
  EXPECT_EQ(parity_rows(zero + 90, 1), 13);
}

const NodeConfig& first_replica(const Show& show, std::string_view name) {
  const Output& output = show.outputs.at(id_of(name));
  return show.nodes.at(output.replicas[output.replicas[0] == standby_of(show, output, id_of("a")) ? 1 : 0]);
}

bool goes_to(const NodeConfig& router, const Batch& batch) {
  const PacketHeader header = Packet::parse(batch.bytes).value().header;
  const Lane lane = Lane::to(router, batch.path, router.paths.at(batch.path).address);
  return batch.peer == lane.for_frame(header.flow, header.frame()).address;
}

TEST(Bytes, TheReplicaThatSendsFirstIsDealtOnlyData) {
  Fabric fabric({.seconds = 0.5, .mbps = 300, .cameras = 2, .delay_ms = kTooShortForThinCopies});
  const NodeConfig& first = first_replica(*fabric.show, "two/out1");
  const Shape shape(750'000, symbol_bytes(*fabric.show));
  Rows rows = 0;
  fabric.run_to(0s);
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    if (sender.name == "v2" && goes_to(first, batch))
      rows |= shape.row_of(Packet::parse(batch.bytes).value().header.index);
    return true;
  });
  fabric.finish();
  EXPECT_EQ(count_rows(rows & first_rows(shape.data_rows)), 9);
  EXPECT_EQ(rows & ~first_rows(shape.data_rows), 0);
}

/// Its delay has time for two resends.
Scene six_routers(const std::string& fault = "") {
  return {.seconds = 1.6,
          .mbps = 100,
          .cameras = 2,
          .delay_ms = 230,
          .hubs = R"({ name = "a", routers = 6 })",
          .network = "delay_ms = 20",
          .events = fault.empty() ? "" : fmt::format("{{ at_s = 0.3, for_s = 1, {} }}", fault)};
}

/// The packets of a frame that is captured half a second into the fault, and those of a full copy.
std::pair<std::size_t, std::size_t> packets_of_a_frame(const std::string& fault = "") {
  Fabric fabric(six_routers(fault));
  PacketsSent sent;
  count_packets(fabric, sent);
  const FrameNumber zero = fabric.show->rate.frame_at(fabric.world.now());
  fabric.finish();
  const Shape shape(250'000, symbol_bytes(*fabric.show));
  return {sent.at(id_of("v1/cam1")).at(zero + 40), shape.indexes(first_rows(24)).size()};
}

TEST(Bytes, ACameraOnAirGoesThinWhileBothReplicasGiveReceipts) {
  const auto [sent, full] = packets_of_a_frame();
  EXPECT_LT(sent, full * 15 / 24);
}

TEST(Bytes, ACameraOnAirHasItsFullParityWhileTheReceiptsAreLate) {
  const auto [sent, full] = packets_of_a_frame(R"(do = "delay", site = "a", one_way = true, extra_ms = 60)");
  EXPECT_GE(sent, full);
}

TEST(Holders, SlowRoutersOutsideAProductionCostItNoFrame) {
  Fabric({.mbps = 55,
          .cameras = 1,
          .delay_ms = 260,
          .hubs = R"({ name = "a", routers = 5 })",
          .production = R"(survive = "router", routers = ["a/r1", "a/r2", "a/r3"])",
          .network = "delay_ms = 20",
          .events = R"({ at_s = 0, for_s = 5, do = "delay", node = "a/r4", extra_ms = 400 },
                       { at_s = 3, for_s = 2, do = "delay", node = "a/r5", extra_ms = 400 })"})
      .finish();
}

class SixRouters : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(
    Faults, SixRouters,
    testing::Values(R"(do = "cut", site = "a", paths = [1])",
                    R"(do = "jitter", site = "a", paths = [2], extra_ms = 400)",
                    R"(do = "limit", site = "v1", paths = [3], mbps = 5, queue_ms = 500)",
                    R"(do = "loss", site = "a", loss = 0.2)", R"(do = "kill", node = "a/r1")",
                    R"(do = "pause", node = "a/r2")", R"(do = "loss", node = "a/r3", loss = 0.5)",
                    R"(do = "kill", node = "a/r4")", R"(do = "isolate", node = "a/r5")",
                    R"(do = "corrupt", node = "a/r6", share = 0.5)"));

TEST_P(SixRouters, OneFaultCostsNoFrame) { Fabric(six_routers(GetParam())).finish(); }

}  // namespace
}  // namespace framelock::sim
