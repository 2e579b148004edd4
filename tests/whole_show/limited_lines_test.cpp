// Lines with a stated capacity or a policer, in shows with several hubs, twins and takes.
#include "studio.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;

/// Times count from the drill's zero.
struct LinedStudio : Studio {
  explicit LinedStudio(const std::string& text) : Studio(drill::parse_drill(text)) {}

  const ShowTime zero = world.now();

  void run_to(Duration time) { world.run_until(zero + time); }

  /// Of the frames that are played from `begin` up to `end`.
  int repeats(Duration begin, Duration end) {
    run_to(end);
    int count = 0;
    int frames = 0;
    for (const auto& [key, stream] : record.streams) {
      for (const drill::Row& row : stream.rows) {
        if (!key.handed_on() || row.at < zero + begin || row.at >= zero + end) continue;
        ++frames;
        count += row.picture ? 0 : 1;
      }
    }
    EXPECT_GT(frames, 0);
    return count;
  }

  Status status(const std::string& node) {
    Machine& machine = world.machine(id_of(node));
    return machine.node()->status(machine.now());
  }
  double sum(const std::string& node, std::string_view name) {
    double total = 0;
    for (const Metric& metric : status(node).metrics) total += metric.name == name ? metric.value : 0;
    return total;
  }
  std::string alarms(const std::string& node, std::string_view kind) {
    std::string texts;
    for (const Alarm& alarm : status(node).alarms) texts += alarm.kind == kind ? alarm.text : "";
    return texts;
  }

  /// The first outputs of "home" each take the camera of their number.
  void take(const std::string& venue, int outputs) {
    Changes changes;
    for (int number = 1; number <= outputs; ++number)
      changes[id_of(fmt::format("home/out{}", number))] = {id_of(fmt::format("{}/cam{}", venue, number))};
    ASSERT_EQ(press(Take{changes}).result, Result::kAck);
  }
};

/// Hub b shows one of v1's cameras. Hub a has three outputs, which may show either venue's.
std::string two_hubs(const std::string& rest) {
  return R"(
      video = { mbps = 20 }
      venue = [{ name = "v1", cameras = 3 }, { name = "v2", cameras = 3 }]
      hub = [{ name = "a" }, { name = "b" }]
      network = { paths = 2, delay_ms = [50, 60], loss = 0 }
      production = [{ name = "home", hub = "a", survive = "router", outputs = 3 },
                    { name = "away", hub = "b", survive = "router", outputs = 1, venues = ["v1"] }]
  )" + rest;
}

/// Every output shows a camera of v1.
std::string one_hub(const std::string& venue, const std::string& production, const std::string& rest) {
  return fmt::format(R"(
      video = {{ mbps = 20 }}
      venue = [{{ name = "v1", {} }}]
      hub = [{{ name = "a" }}]
      production = [{{ name = "home", {} }}]
      {})",
                     venue, production, rest);
}
const std::string kTwoPaths = "network = { paths = 2, delay_ms = [50, 60], loss = 0 }\n";

TEST(StatedLines, TheLineToOneHubIsKeptToBesideAWiderOneToAnother) {
  LinedStudio lines(two_hubs(R"(
      link = [{ between = ["v1", "a"], capacity_mbps = 1000 }, { between = ["v1", "b"], capacity_mbps = 60 }]
      event = [{ at_s = 0, do = "limit", between = ["v1", "b"], mbps = 60, burst_bytes = 7500 }])"));
  lines.take("v1", 3);
  EXPECT_EQ(lines.repeats(0s, 5s), 0);
  EXPECT_EQ(lines.sum("v1", "media_path_lost_total"), 0);
}

TEST(StatedLines, AColdTakeIsNotPacedForAnotherHubsLine) {
  LinedStudio lines(two_hubs(R"(link = [{ between = ["v1", "b"], capacity_mbps = 33 }])"));
  for (int round = 0; round < 4; ++round) {
    lines.take("v2", 3);
    lines.world.run_for(2313ms);
    lines.take("v1", 3);
    lines.world.run_for(700ms);
  }
  EXPECT_EQ(lines.repeats(0s, 13s), 0);
}

TEST(StatedLines, TwinsKeepToOneTogether) {
  LinedStudio lines(one_hub("cameras = 2, gateways = 2", "outputs = 2", kTwoPaths + R"(
      link = [{ between = ["v1", "*"], capacity_mbps = 100 }]
      event = [{ at_s = 0, do = "limit", site = "v1", mbps = 100, burst_bytes = 15000 },
               { at_s = 4.1, do = "kill", node = "v1/g2" }])"));
  EXPECT_EQ(lines.repeats(0s, 4s), 0);
  EXPECT_EQ(lines.sum("v1/g1", "media_path_lost_total") + lines.sum("v1/g2", "media_path_lost_total"), 0);
  EXPECT_EQ(lines.repeats(4s, 7s), 0) << "the twin that is left has the whole line";
}

TEST(StatedLines, CarriedCamerasThatDoNotFitHoldUpNoneOnAir) {
  for (const int workers : {1, 3}) {
    LinedStudio lines(one_hub(fmt::format("cameras = 8, workers = {}", workers),
                              R"(outputs = 1, carry = "all", delay_ms = 110)",
                              kTwoPaths + R"(link = [{ between = ["v1", "*"], capacity_mbps = 70 }])"));
    EXPECT_EQ(lines.repeats(0s, 12s), 0) << workers << " workers";
    EXPECT_GT(lines.sum("v1", "streams_shed"), 0);
  }
}

TEST(StatedLines, OneThatFitsOnlyWithoutSpareProtectionIsNotTriedAgain) {
  LinedStudio lines(one_hub("cameras = 2", "outputs = 2",
                            kTwoPaths + R"(link = [{ between = ["v1", "*"], capacity_mbps = 45 }])"));
  lines.run_to(2s);
  for (Duration time = 2s; time < 15s; time += 100ms) {
    lines.run_to(time);
    ASSERT_THAT(lines.alarms("v1", "congested"), HasSubstr("without spare protection")) << to_seconds(time);
  }
  EXPECT_EQ(lines.repeats(2s, 15s), 0);

  lines.press(Take{{{id_of("home/out1"), {id_of("v1/cam1")}}, {id_of("home/out2"), {id_of("v1/cam1")}}}});
  EXPECT_EQ(lines.repeats(15s, 22s), 0);
  EXPECT_EQ(lines.alarms("v1", "congested"), "") << "one camera has room for it";
}

TEST(StatedLines, AFullOneSendsNothingLateAndTheJudgeSeesWhenFramesReallyLeave) {
  LinedStudio lines(R"(
      video = { mbps = 20 }
      venue = [{ name = "v1", cameras = 1 }]
      hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
      network = { paths = 2, delay_ms = [30, 40], loss = 0 }
      production = [{ name = "home", outputs = 1, routers = ["a/r1", "b/r1", "c/r1"] }]
      link = [{ between = ["b", "a"], capacity_mbps = 20 }]
      event = [{ at_s = 0.5, do = "kill", node = "a/r1" }])");
  std::map<FrameNumber, ShowTime> left;
  lines.world.tap = [&](const Machine& sender, const Address& from, const Batch& batch) {
    const NodeConfig& node = sender.config();
    if (node.name != "b/r1" || from == node.paths.at(batch.path).address) return true;
    const PacketHeader header = Packet::parse(batch.bytes.first(batch.packet_bytes)).value().header;
    if (header.kind == PacketKind::kOutput) left[header.frame()] = lines.world.now();
    return true;
  };
  lines.run_to(8s);
  ASSERT_GT(left.size(), 200);
  const Production& production = lines.show->productions.at(kHome);
  const auto is_late = [&](const auto& sent) {
    return sent.second > production.due(lines.show->rate, sent.first);
  };
  EXPECT_EQ(std::ranges::count_if(left, is_late), 0);
  EXPECT_GT(lines.sum("b/r1", "media_frames_too_late_total"), 100);
  EXPECT_GT(lines.sum("b/r1", "media_packets_over_limit_total"), 100);

  const auto& judged = lines.record.streams.at({.output = kOutput, .from = id_of("b/r1")}).rows;
  const auto is_true = [&](const drill::Row& row) {
    return left.contains(row.frame) && std::chrono::abs(row.at - left.at(row.frame)) < 1ms;
  };
  EXPECT_GT(std::ranges::count_if(judged, is_true), 200);
}

TEST(Policers, OneOnTheWayToOneHubIsFoundAndHoldsBackNoOther) {
  LinedStudio lines(two_hubs(
      R"(event = [{ at_s = 1, do = "limit", between = ["v1", "b"], mbps = 100, burst_bytes = 10000 }])"));
  lines.take("v1", 3);
  EXPECT_GT(lines.repeats(1s, 5s), 0);
  EXPECT_EQ(lines.repeats(5s, 12s), 0);
  EXPECT_THAT(lines.alarms("v1", "path_limited"), HasSubstr("to b/r1"));
  EXPECT_THAT(lines.alarms("v1", "path_limited"), testing::Not(HasSubstr("to a/")));
}

TEST(Policers, OneOnTheVenuesOwnLineComesToHoldForAHubThatIsSentToLater) {
  LinedStudio lines(
      two_hubs(R"(event = [{ at_s = 3, do = "limit", site = "v1", mbps = 400, burst_bytes = 20000 }])"));
  lines.take("v2", 3);
  lines.run_to(8s);
  ASSERT_THAT(lines.alarms("v1", "path_limited"), HasSubstr("to b/r1"));
  lines.take("v1", 3);
  EXPECT_EQ(lines.repeats(11s, 16s), 0);
}

TEST(Policers, TheLimitOfOneThatHasGoneHoldsBackNoLaterTake) {
  LinedStudio lines(R"(
      video = { mbps = 20 }
      venue = [{ name = "v1", cameras = 3 }, { name = "v2", cameras = 3 }]
      hub = [{ name = "a" }]
      production = [{ name = "home", outputs = 3 }]
      event = [{ at_s = 2, for_s = 7, do = "limit", site = "v1", mbps = 19, burst_bytes = 50000 }]
  )" + kTwoPaths);
  lines.take("v2", 3);
  lines.take("v1", 1);
  lines.run_to(8s);
  ASSERT_THAT(lines.alarms("v1", "path_limited"), HasSubstr("policer"));
  lines.take("v2", 3);
  lines.run_to(20s);
  lines.take("v1", 3);
  EXPECT_EQ(lines.repeats(10s, 26s), 0);
}

TEST(Policers, ALimitThatTheCamerasOnAirDoNotFitEndsSoonAfterItsPolicer) {
  LinedStudio lines(one_hub("cameras = 3", "outputs = 3", kTwoPaths + R"(
      event = [{ at_s = 0, for_s = 20, do = "limit", site = "v1", mbps = 20, burst_bytes = 50000 }])"));
  lines.run_to(19s);
  ASSERT_THAT(lines.alarms("v1", "path_limited"), HasSubstr("policer"));
  EXPECT_EQ(lines.repeats(23s, 26s), 0);
}

TEST(Policers, ALimitAgainstBurstsHoldsBackNoLoadThatGrows) {
  LinedStudio lines(one_hub("cameras = 3", "outputs = 3", kTwoPaths + R"(
      event = [{ at_s = 2, do = "limit", site = "v1", mbps = 400, burst_bytes = 20000 }])"));
  const Id first = id_of("v1/cam1");
  lines.press(Take{{{kOutput, {first}}, {id_of("home/out2"), {first}}, {id_of("home/out3"), {first}}}});
  lines.run_to(6s);
  ASSERT_THAT(lines.alarms("v1", "path_limited"), HasSubstr("policer"));
  lines.take("v1", 3);
  EXPECT_EQ(lines.repeats(6s, 10s), 0);
}

TEST(Policers, TheSearchForOneCostsNoFrameOnALineWithBitErrors) {
  LinedStudio lines(one_hub("cameras = 2", "outputs = 2, delay_ms = 140", R"(
      network = { paths = 4, delay_ms = [60, 80], loss = 0 }
      event = [{ at_s = 0, do = "loss", site = "v1", bit_errors = 1e-5 }])"));
  EXPECT_EQ(lines.repeats(1s, 30s), 0);
  EXPECT_NEAR(lines.sum("v1", "media_path_lost_total") / lines.sum("v1", "media_path_packets_total"), 0.1,
              0.02);
  EXPECT_EQ(lines.alarms("v1", "path_limited"), "");
}

TEST(Policers, AThinPathWithADeepQueueIsNotTakenForOne) {
  LinedStudio lines(one_hub("cameras = 2", "outputs = 2", kTwoPaths + R"(
      event = [{ at_s = 0, do = "limit", site = "v1", paths = [2], mbps = 10, queue_ms = 100 },
               { at_s = 0, do = "cut", site = "v1", paths = [1] }])"));
  for (Duration time = 0s; time < 40s; time += 250ms) {
    lines.run_to(time);
    ASSERT_EQ(lines.alarms("v1", "path_limited"), "") << to_seconds(time);
  }
}

}  // namespace
}  // namespace framelock::sim
