// Paths that fail, flap, lag and lie, under a show that is on air.
#include "fabric/fabric.h"
#include "media/decryptor.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;

INSTANTIATE_TEST_SUITE_P(Modes, Protected, testing::Values("coded", "duplicate"),
                         [](const auto& mode) { return mode.param; });

TEST_P(Protected, SendsOnOnePathFailFromTheStartAndThenOnAnother) {
  Fabric fabric({.network = network()});
  Path dead_paths = 1;
  fabric.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& batch) {
    return sender.config().name != "v1" || batch.path > dead_paths;
  };
  fabric.run_to(2s);
  dead_paths = 2;
  fabric.finish();
}

TEST_P(Protected, APathFlapsAHundredTimesAndThenCarriesThePictureAlone) {
  std::string events;
  double at = 0;
  for (int flap = 0; flap < 100; ++flap) {
    const double down = 0.02 + flap % 7 * 0.06;
    events += fmt::format(R"({{ at_s = {}, for_s = {}, do = "cut", site = "v1", paths = [1] }},)", at, down);
    at += down + 0.02 + flap % 5 * 0.1;
  }
  for (const int path : {2, 3, 4})
    events += fmt::format(R"({{ at_s = {}, do = "cut", site = "v1", paths = [{}] }},)", ++at, path);
  Fabric({.seconds = at + 2, .mbps = 2, .network = network(), .events = events}).finish();
}

TEST_P(Protected, APathFallsBehindAndItsOldCopiesAreNeverTakenForNew) {
  for (const int behind_ms : {60, 210, 5000}) {
    SCOPED_TRACE(behind_ms);
    Fabric fabric(
        {.seconds = 8,
         .network = network(),
         .events = fmt::format(R"({{ at_s = 1, do = "delay", site = "v1", paths = [2], extra_ms = {} }})",
                               behind_ms)});
    fabric.run_to(1s);
    const double before = fabric.sum("a/r", "media_packets_untimely_total");
    fabric.finish();
    EXPECT_TRUE(behind_ms < 200 || fabric.sum("a/r", "media_packets_untimely_total") > before);
    EXPECT_EQ(fabric.sum("a/r", "media_packets_other_version_total"), 0);
  }
}

TEST_P(Protected, APathThatDropsFullSizePacketsIsNamedAndLeftOut) {
  Fabric fabric({.network = network(), .events = R"({ at_s = 4, do = "cut", site = "v1", paths = [1] })"});
  std::size_t wasted = 0;
  fabric.run_to(0s);
  fabric.world.tap = [&](const Machine& sender, const Address& from, const Batch& batch) {
    if (sender.config().name != "v1" || batch.path != 3 || batch.packet_bytes < 1400) return true;
    wasted += from != sender.config().paths[3].address ? 1 : 0;
    return false;
  };
  fabric.run_to(3500ms);
  EXPECT_GT(std::exchange(wasted, 0), 0);
  EXPECT_THAT(fabric.alarms("v1", "path_mtu"), HasSubstr("1500"));
  fabric.finish();
  EXPECT_EQ(wasted, 0);
}

TEST_P(Protected, CountersAgreeWithWhatTheNetworkDid) {
  Fabric fabric(
      {.network = network("delay_ms = 30, loss = 0"),
       .events =
           R"({ at_s = 3, do = "camera_off", camera = ["v1/cam1", "v1/cam2", "v1/cam3", "v1/cam4"], excuses = ["v1"] })"});
  std::array<double, kMaxPaths + 1> sent{};
  double lost = 0;
  bool is_lossy = false;
  Chance chance(1);
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    if (sender.name != "v1") return true;
    sent.at(batch.path) += packets_in(batch);
    const bool loses = is_lossy && batch.path == 2 && chance.share() < 0.1;
    lost += loses ? packets_in(batch) : 0;
    return !loses;
  });
  fabric.run_to(500ms);
  is_lossy = true;
  fabric.run_to(2s);
  is_lossy = false;
  fabric.finish();

  EXPECT_EQ(fabric.sum("v1", "media_packets_sent_total"), std::reduce(sent.begin(), sent.end()));
  EXPECT_GT(lost, 50);
  for (Path path = 1; path <= 4; ++path) {
    const Labels labels{{"path", std::to_string(path)}};
    EXPECT_EQ(fabric.sum("v1", "media_path_lost_total", labels), path == 2 ? lost : 0);
    // Reports leave out a flow's first and last moments.
    EXPECT_NEAR(fabric.sum("v1", "media_path_packets_total", labels) / sent[path], 0.9, 0.1);
  }
}

TEST_P(Protected, EveryPacketThatArrivesIsCountedOnce) {
  Fabric fabric({.network = network("delay_ms = 30, loss = 0"),
                 .events = R"({ at_s = 3, do = "kill", node = ["v1", "v2"], excuses = ["v1", "v2"] })"});
  double symbols = 0;
  fabric.tap_media([&](const NodeConfig& /*sender*/, const Address& /*from*/, const Batch& batch) {
    const PacketKind kind = Packet::parse(batch.bytes)->header.kind;
    symbols += kind == PacketKind::kSource || kind == PacketKind::kRelay ? packets_in(batch) : 0;
    return true;
  });
  fabric.finish();
  double counted = 0;
  for (const std::string_view fate : {"merged", "surplus", "untimely"}) {
    for (const char* router : {"a/r1", "a/r2", "a/r3"})
      counted += fabric.sum(router, fmt::format("media_packets_{}_total", fate));
  }
  EXPECT_EQ(counted, symbols);
}

TEST(Paths, MeasuredLossIsThatOfTheModel) {
  Fabric fabric({.seconds = 10,
                 .mbps = 40,
                 .network = "delay_ms = 30, loss = 0",
                 .links = R"({ between = ["v1", "a"], paths = [3], loss = 0.04 })"});
  fabric.finish();
  const double lost = fabric.sum("v1", "media_path_lost_total", {{"path", "3"}});
  EXPECT_NEAR(lost / fabric.sum("v1", "media_path_packets_total", {{"path", "3"}}), 0.04, 0.008);
  EXPECT_EQ(fabric.sum("v", "media_path_lost_total"), lost);
}

TEST(Paths, OneOfEightyMillisecondsWithOnePercentLossIsCleanAtAHundredAndThirty) {
  for (const double mbps : {2, 20, 100}) {
    SCOPED_TRACE(mbps);
    Fabric({.seconds = 10, .mbps = mbps, .delay_ms = 130, .network = "paths = 1, delay_ms = 80, loss = 0.01"})
        .finish();
  }
}

/// The router's own advice, after the scene has been played at that delay.
double advice_ms(Scene scene, double delay_ms) {
  scene.delay_ms = delay_ms;
  Fabric fabric(scene);
  fabric.run_to(5s);
  return 1000 * std::ranges::max(fabric.values("a/r", "clean_delay_seconds", {{"window", "minute"}}));
}

TEST_P(Protected, TheAdvisedDelayIsCleanAndNotMuchTooLong) {
  // A longer step takes every path down for a moment, and the venue holds its frames until they are back.
  for (const auto& [trouble, extra_ms] : {std::pair("delay", 80), std::pair("jitter", 150)}) {
    for (const double tried_ms : {120, 400}) {
      Scene scene{.network = network("delay_ms = 60"),
                  .events = fmt::format(R"({{ at_s = 1, for_s = 2, do = "{}", site = "v1", extra_ms = {} }})",
                                        trouble, extra_ms)};
      const double advised_ms = std::ceil(advice_ms(scene, tried_ms));
      SCOPED_TRACE(fmt::format("{} at {} ms: {} ms", trouble, tried_ms, advised_ms));
      EXPECT_LT(advised_ms, 60 + extra_ms + 2 * 20);
      scene.delay_ms = advised_ms;
      Fabric(scene).finish();
    }
  }
}

// The cut takes a part of one interval's packets, and the path is then never measured again.
TEST(TwoPaths, TheLossAsOneIsCutAddsNoParityToTheOther) {
  std::vector<std::size_t> sent;
  for (const double cut_at : {0.5, 0.53, 0.56, 0.59}) {
    Fabric fabric(
        {.seconds = 3,
         .mbps = 50,
         .network = "delay_ms = 30, paths = 2",
         .events = fmt::format(R"({{ at_s = {}, do = "cut", site = "v1", paths = [1] }})", cut_at)});
    fabric.run_to(2500ms);
    std::size_t& packets = sent.emplace_back();
    fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
      packets += sender.name == "v1" ? packets_in(batch) : 0;
      return true;
    });
    fabric.run_to(3s);
  }
  EXPECT_LT(std::ranges::max(sent), std::ranges::min(sent) * 21 / 20) << testing::PrintToString(sent);
}

}  // namespace
}  // namespace framelock::sim
