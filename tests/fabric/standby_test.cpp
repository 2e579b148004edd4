// The second replica stands by, and takes over without losing a frame.
#include "drill/file/dice.h"
#include "fabric.h"
#include "show/placement.h"

namespace framelock::sim {
namespace {

const Id kOutput = id_of("one/out1");

Scene laid_out(const std::string& layout) {
  Scene scene{.seconds = 3, .mbps = 5};
  const int receivers = layout.ends_with("Twins") ? 2 : 1;
  scene.hubs = fmt::format(R"({{ name = "a", receivers = {} }})", receivers);
  if (layout.starts_with("Hubs")) {
    scene.hubs += R"(, { name = "b" }, { name = "c" })";
    scene.production = R"(hub = "a", survive = "hub")";
  }
  return scene;
}

/// The first replica of one/out1 for hub a, and its standby.
std::array<std::string, 2> replicas_in(const Scene& scene) {
  const drill::Drill drill = drill::parse_drill(scene.text());
  const drill::Staging staging(drill);
  const ShowPtr show = staging.whole_show(staging.opening());
  auto replicas = show->outputs.at(kOutput).replicas;
  if (replicas[0] == standby_of(*show, show->outputs.at(kOutput), id_of("a")))
    std::swap(replicas[0], replicas[1]);
  return {show->name_of(replicas[0]), show->name_of(replicas[1])};
}

double frames(Fabric& fabric, const std::string& replica, const std::string& kind) {
  return fabric.sum(replica, "replica_frames_total", {{"kind", kind}, {"output", "one/out1"}});
}

class Standby : public testing::TestWithParam<std::string> {};

TEST_P(Standby, NeitherFetchesNorSendsWhatTheReceiverHas) {
  const Scene scene = laid_out(GetParam());
  const auto [first, standby] = replicas_in(scene);
  Fabric fabric(scene);
  fabric.run_to(0s);
  std::map<std::string, std::set<FrameNumber>> sent;
  std::map<std::string, std::set<FrameNumber>> fetched;
  const Id camera = fabric.show->outputs.at(kOutput).initial.front();
  fabric.tap_media([&](const NodeConfig& sender, const Address&, const Batch& batch) {
    batch.for_each_packet([&](Bytes bytes) {
      const PacketHeader header = Packet::parse(bytes)->header;
      if (header.kind == PacketKind::kOutput && header.flow == kOutput)
        sent[sender.name].insert(header.frame());
      if (header.kind == PacketKind::kFetch && header.flow == camera)
        fetched[sender.name].insert(header.frame());
    });
    return true;
  });
  fabric.finish();
  // In four seconds, each twin withholds a receipt three to five times.
  EXPECT_GE(sent[first].size(), 198);
  EXPECT_THAT(sent[standby].size(), testing::AllOf(testing::Ge(3), testing::Le(10)));
  EXPECT_LE(fetched[standby].size(), 10);
  EXPECT_GE(frames(fabric, standby, "spared"), 190);
  EXPECT_EQ(frames(fabric, standby, "late") + frames(fabric, first, "spared"), 0);
  EXPECT_NEAR(fabric.sum(standby, "slack_seconds", {{"output", "one/out1"}}),
              fabric.sum(first, "slack_seconds", {{"output", "one/out1"}}), 0.01);
}

TEST_P(Standby, NoFrameIsLostToAFaultOfEitherReplicaAmidCuts) {
  for (const std::string fault : {R"("kill")", R"("pause")", R"("loss", loss = 0.3)",
                                  R"("cut", one_way = true)", R"("cut", inbound = true)"}) {
    Scene scene = laid_out(GetParam());
    scene.seconds = 2;
    scene.operators = "per_minute = 900, preview_share = 1, remote_share = 0, exact_share = 0";
    for (const std::string& replica : replicas_in(scene)) {
      SCOPED_TRACE(fmt::format("{} of {}", fault, replica));
      scene.events = fmt::format(R"({{ at_s = 1.2, for_s = 0.5, node = "{}", do = {} }})", replica, fault);
      Fabric fabric(scene);
      fabric.run_to(1s);
      EXPECT_GT(frames(fabric, replicas_in(scene)[1], "spared"), 50);
      EXPECT_EQ(fabric.finish().repeats, 0);
    }
  }
}

/// Frames of 1 Mbit/s are too small for receipts.
TEST(StandbyOnASlowLan, NoFrameIsLostToARouterThatDiesOrKeepsStalling) {
  std::string stalls;
  for (int stall = 0; stall < 15; ++stall)
    stalls += fmt::format(R"({{ at_s = {}, for_s = 0.095, node = "a/r3", do = "pause" }},)", 1 + stall * 0.1);
  for (const std::string lan : {R"("delay", inbound = true, extra_ms = 1.5)", R"("jitter", extra_ms = 3)"}) {
    for (const std::string& fault :
         {stalls, std::string(R"({ at_s = 1.5, node = "a/r3", do = "kill" })"),
          std::string(R"({ at_s = 1, node = "a/r3", do = "loss", loss = 0.3 })")}) {
      for (const double mbps : {1.0, 10.0}) {
        SCOPED_TRACE(fmt::format("{} at {} Mbit/s: {}", lan, mbps, fault));
        Fabric fabric({.seconds = 3,
                       .mbps = mbps,
                       .cameras = 8,
                       .network = "",
                       .events = fmt::format(R"({{ at_s = 0, node = "a", do = {} }}, {})", lan, fault),
                       .more_productions = R"({ name = "three", venues = ["v1"], outputs = 8 })"});
        EXPECT_EQ(fabric.first_alarm("a/r", "camera_late", 1s), "");
        EXPECT_EQ(fabric.finish().repeats, 0);
      }
    }
  }
}

/// Plays the scene, and returns how long after its start each cut of one/out1 was acknowledged.
std::vector<Duration> cuts_without_a_repeat(const Scene& scene) {
  Fabric fabric(scene);
  EXPECT_EQ(fabric.finish().repeats, 0);
  std::vector<Duration> times;
  for (const drill::Switch& take : fabric.record().switches) {
    if (take.result == Result::kAck && take.changes.contains(kOutput))
      times.push_back(*take.answered - (World::kStart + Fabric::kOpening));
  }
  return times;
}

// A cut makes the standby's receipts worthless, and neither replica has sent the new camera yet.
TEST_P(Standby, NoFrameIsLostToAFaultOfEitherReplicaJustAfterACut) {
  const std::array faults{R"("kill")",
                          R"("pause")",
                          R"("isolate")",
                          R"("corrupt", share = 0.3)",
                          R"("jitter", extra_ms = 150)",
                          R"("limit", mbps = 2, one_way = true)",
                          R"("delay", extra_ms = 300, inbound = true)"};
  drill::Dice dice(GTEST_FLAG_GET(random_seed), "faults");
  for (const int preview_share : {0, 1}) {
    Scene scene = laid_out(GetParam());
    scene.seconds = 2;
    scene.gateways = GetParam().ends_with("Twins") ? 2 : 1;
    scene.operators =
        fmt::format("per_minute = 900, preview_share = {}, remote_share = 0, exact_share = 0", preview_share);
    const std::vector<Duration> cuts = cuts_without_a_repeat(scene);
    const auto cut = std::ranges::find_if(cuts, [](Duration time) { return time > 1s; });
    ASSERT_NE(cut, cuts.end());
    for (const std::string& replica : replicas_in(scene)) {
      for (const char* fault : faults) {
        scene.events = fmt::format(R"({{ at_s = {:.4f}, for_s = 0.5, node = "{}", do = {} }})",
                                   to_seconds(*cut + 200us) + 0.03 * dice.share(), replica, fault);
        SCOPED_TRACE(scene.operators + ", " + scene.events);
        // The fault must still come just after that answer.
        EXPECT_THAT(cuts_without_a_repeat(scene),
                    testing::Contains(testing::AllOf(testing::Gt(*cut - 10us), testing::Lt(*cut + 10us))));
      }
    }
  }
}

/// The first ticks after a death take the longest to decide, and busy routers add to each of their steps.
TEST(FarStandby, LosesNoFrameToADeathThoughTheSurvivorsHearEachOtherLate) {
  Scene scene = laid_out("Hubs");
  scene.seconds = 2;
  scene.links = R"({ between = ["a", "b"], delay_ms = 40 }, { between = ["a", "c"], delay_ms = 60 },
                   { between = ["b", "c"], delay_ms = 80 })";
  scene.events = fmt::format(R"({{ at_s = 1, do = "kill", node = "{}" }},
                                {{ at_s = 1, do = "delay", between = ["b", "c"], extra_ms = 27 }})",
                             replicas_in(scene)[0]);
  EXPECT_EQ(Fabric(scene).finish().repeats, 0);
}

TEST_P(Standby, StopsWaitingWhileTheFirstIsDead) {
  Scene scene = laid_out(GetParam());
  const auto [first, standby] = replicas_in(scene);
  scene.events = fmt::format(R"({{ at_s = 1, do = "kill", node = "{}" }})", first);
  Fabric fabric(scene);
  fabric.finish();
  const drill::Row& last =
      fabric.record().streams.at({.output = kOutput, .from = id_of(standby)}).rows.back();
  EXPECT_LT(last.at, fabric.show->productions.at(id_of("one")).due(fabric.show->rate, last.frame) - 50ms);
}

INSTANTIATE_TEST_SUITE_P(, Standby, testing::Values("OneHub", "OneHubTwins", "Hubs", "HubsTwins"),
                         [](const auto& info) { return info.param; });

/// Frames are whole at the receiver about 30 ms before they are due.
Scene with_little_slack(const std::string& layout) {
  Scene scene = laid_out(layout);
  scene.delay_ms = 85;
  return scene;
}

TEST(WithLittleSlack, TheStandbyStillSparesItsCopies) {
  const Scene scene = with_little_slack("OneHubTwins");
  const auto [first, standby] = replicas_in(scene);
  Fabric fabric(scene);
  fabric.run_to(0s);
  const double before = frames(fabric, standby, "spared");
  fabric.run_to(2s);
  EXPECT_GE(frames(fabric, standby, "spared") - before, 90);
  EXPECT_EQ(fabric.finish().repeats, 0);
}

TEST(WithLittleSlack, NoFrameIsLostToAFaultOfTheFirstReplicaAmidCuts) {
  Scene without_leases = laid_out("OneHub");
  without_leases.production += ", slack_ms = 0";
  for (Scene scene : {with_little_slack("OneHub"), with_little_slack("OneHubTwins"), without_leases}) {
    for (const std::string fault : {R"("kill")", R"("pause")", R"("loss", loss = 0.3)"}) {
      SCOPED_TRACE(fmt::format("{}, {}: {}", scene.hubs, scene.production, fault));
      scene.seconds = 2;
      scene.operators = "per_minute = 900, preview_share = 1, remote_share = 0, exact_share = 0";
      scene.events =
          fmt::format(R"({{ at_s = 1.2, for_s = 0.5, node = "{}", do = {} }})", replicas_in(scene)[0], fault);
      EXPECT_EQ(Fabric(scene).finish().repeats, 0);
    }
  }
}

TEST(WithLittleSlack, AReceiverThatWasPausedAsksForNothingThatWaitsInItsSocket) {
  Scene scene = with_little_slack("OneHubTwins");
  scene.events = R"({ at_s = 1, for_s = 0.055, do = "pause", node = "a/receiver" })";
  Fabric fabric(scene);
  fabric.run_to(900ms);
  const double before = fabric.sum("a/r", "media_packets_resent_total");
  fabric.run_to(1200ms);
  EXPECT_EQ(fabric.sum("a/r", "media_packets_resent_total"), before);
  EXPECT_EQ(fabric.finish().repeats, 0);
}

TEST(WithNoSlack, BothReplicasSendEveryFrame) {
  Scene scene = laid_out("OneHub");
  scene.delay_ms = 48;
  Fabric fabric(scene);
  EXPECT_EQ(fabric.finish().repeats, 0);
  EXPECT_EQ(fabric.sum("a/r", "replica_frames_total", {{"kind", "spared"}}), 0);
}

}  // namespace
}  // namespace framelock::sim
