// Faults that random drills meet once in a hundred thousand runs, each in a drill that makes it common.
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "drill/file/drill_file.h"
#include "media/packet.h"
#include "show/show_file.h"
#include "sim/show/play.h"
#include "sim/show/sim_cluster.h"

namespace framelock::sim {
namespace {

const std::string kHubsApart = R"(
    hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }])";
const std::string kThreeHubs = kHubsApart + R"(
    venue = [{ name = "v1", cameras = 4 }]
    production = [{ name = "world", outputs = 1, delay_ms = 350 }]
)";

void expect_to_pass(const std::string& text, int seeds, int first_seed = 1) {
  spdlog::set_level(spdlog::level::off);
  for (int seed = first_seed; seed < first_seed + seeds; ++seed) {
    const Outcome outcome = play(drill::parse_drill(fmt::format("seed = {}\n{}", seed, text)));
    EXPECT_TRUE(outcome.passed()) << "seed " << seed << "\n" << outcome.to_string();
  }
}

TEST(RareFaults, RouterThatRestartsAtOnceIsNotWaitedForAsIfOnItsSlowestPath) {
  expect_to_pass(kThreeHubs + R"(
    duration_s = 1
    video = { mbps = 0.1, fps = "25" }
    network = { delay_ms = 40, loss = 0 }
    link = [{ between = ["*", "*"], paths = [4], delay_ms = 120 }]
    operators = { per_minute = 0 }
    event = [{ at_s = 0.3, for_s = 0.001, do = "kill", node = "a/r1" }])",
                 3);
}

TEST(RareFaults, BallotWhoseLeaderDiesAmidLongDelaysIsSoonStartedAfresh) {
  expect_to_pass(kThreeHubs + R"(
    duration_s = 6
    video = { mbps = 0.1 }
    operators = { per_minute = 1200 }
    expect = { max_cut_ms = 2000, min_acked_share = 0.9 }
    event = [
      { at_s = 0, for_s = 2.1, do = "delay", site = "a", extra_ms = 290, excuses = ["world"], recover_s = 3 },
      { at_s = 0.1, for_s = 0.8, do = "pause", node = "c/r1" },
      { at_s = 1.6, for_s = 0.07, do = "kill", node = "c/r1" }])",
                 8);
}

TEST(RareFaults, FrameThatIsCutAgainAndAgainStillLeavesInTime) {
  expect_to_pass(R"(
    duration_s = 2.318
    video = { fps = "60", mbps = 0.1, size_spread = 0.5, sound_channels = 1 }
    network = { protection = "coded", delay_ms = [2, 10], loss = 0.005, mtu = 9000 }
    venue = [{ name = "v1", cameras = 14, workers = 3, clock_offset_ms = -40072, clock_drift_ppm = 40 }]
    hub = [{ name = "a", routers = 3, receivers = 2, receiver_workers = 2, workers = 1 }]
    expect = { min_acked_share = 0.9, max_cut_ms = 2000 }
    event = [
      { at_s = 0.3682, for_s = 0.5, do = "burst", switches = 30 },
      { at_s = 0.8183, for_s = 0.5, do = "burst", switches = 11 },
      { at_s = 0.6114, for_s = 0.4836, do = "limit", mbps = 4.968, site = "v1", paths = [3] }]
    [[production]]
    name = "world"
    outputs = 1
    delay_ms = 140
    survive = "router"
    fallback = ["bars", "black"]
    fallback_after_ms = 300
    [operators]
    count = 4
    zipf = 0
    per_minute = 0
    preview_share = 0.4
    remote_share = 0.3
    exact_share = 0.2
    exact_ahead_ms = [-100, 2500]
    salvo_share = 0.15)",
                 1, 3'000'043);
}

const std::string kQuickFingers = kThreeHubs + R"(
    duration_s = 1.5
    video = { mbps = 0.1 }
    operators = { count = 3, per_minute = 2400, exact_share = 0 }
    expect = { min_acked_share = 1, max_cut_ms = 2000 }
)";

TEST(RareFaults, TakeThatADeskMustSendAgainIsNotOvertaken) {
  expect_to_pass(kQuickFingers + R"(
    network = { delay_ms = 10 }
    event = [{ at_s = 0.5, for_s = 0.15, do = "isolate", node = "a/desk" }])",
                 5);
}

TEST(RareFaults, TakeWhoseSlotIsGivenUpIsNotOvertaken) {
  expect_to_pass(kQuickFingers + R"(
    network = { delay_ms = 80 }
    event = [{ at_s = 0.5, for_s = 0.07, do = "isolate", node = "a" }])",
                 25);
}

/// Nine productions on the same three routers are each sent 900 takes at once.
void expect_to_ride_out_a_flood(const std::string& hubs_and_events) {
  spdlog::set_level(spdlog::level::off);
  std::string productions;
  for (int number = 1; number <= 9; ++number)
    productions += fmt::format(R"({{ name = "p{}", outputs = 1 }},)", number);
  const drill::Drill drill = drill::parse_drill(R"(
    video = { mbps = 0.1 }
    venue = [{ name = "v1", cameras = 2 }]
    network = { delay_ms = 80 }
    production = [)" + productions + "]\n" + hubs_and_events);
  const drill::Staging staging(drill);
  const ShowPtr show = staging.whole_show(staging.opening());
  World world(staging.network());
  drill::Record record;
  SimCluster cluster(drill, staging, world, record);
  world.run_for(3s);
  cluster.start_events();
  record.streams.clear();

  int acknowledged = 0;
  Desk& desk = *cluster.desk(id_of("a/desk"));
  desk.post([&](MonoTime now) {
    for (const auto& [id, production] : show->productions) {
      Press press{.operator_name = "anna",
                  .patience = 1min,
                  .production = id,
                  .action = Take{{{production.outputs.front(), {id_of("v1/cam2")}}}}};
      for (int count = 0; count < 900; ++count) {
        press.sender = fmt::format("{}-{}", production.name, count);
        desk.submit(now, press,
                    [&](const Answer& answer) { acknowledged += answer.result == Result::kAck ? 1 : 0; });
      }
    }
  });
  world.run_for(4s);
  EXPECT_EQ(acknowledged, 9 * 900);
  for (const auto& [key, stream] : record.streams) {
    if (key.handed_on()) {
      EXPECT_EQ(std::ranges::count(stream.rows, false, &drill::Row::picture), 0) << show->name_of(key.output);
    }
  }
}

TEST(RareFaults, FloodOfTakesCostsNoFrameBetweenHubs) { expect_to_ride_out_a_flood(kHubsApart); }

TEST(RareFaults, FloodOfTakesCostsNoFrameWhileARouterRestarts) {
  expect_to_ride_out_a_flood(R"(
    hub = [{ name = "a" }]
    event = [{ at_s = 0, for_s = 1, do = "kill", node = "a/r2", disk = "empty" }])");
}

TEST(RareFaults, FrameThatIsHeldAsItsCameraIsRemovedIsRecorded) {
  expect_to_pass(R"(
    duration_s = 2
    video = { mbps = 0.1 }
    venue = [{ name = "v1", cameras = 4 }]
    hub = [{ name = "a" }]
    production = [{ name = "home", outputs = 1, survive = "router", carry = "all" },
                  { name = "late", outputs = 1, survive = "router", delay_ms = 500 }]
    operators = { per_minute = 0 }
    event = [{ at_s = 1, do = "remove_camera", camera = "v1/cam4" }])",
                 1);
}

TEST(RareFaults, FrameThatIsFetchedAndThenNotNeededIsRecorded) {
  expect_to_pass(R"(
    duration_s = 3
    video = { mbps = 3, fps = "30000/1001", size_spread = 0.5 }
    venue = [{ name = "v1", cameras = 8 }]
    hub = [{ name = "a" }]
    production = [{ name = "home", outputs = 1, layers = 2, delay_ms = 230, survive = "router", carry = "all" }]
    network = { protection = "coded", delay_ms = [10, 40], loss = 0.001, mtu = 1280 }
    operators = { count = 7, per_minute = 1200, exact_share = 0.3, exact_ahead_ms = [300, 2500] }
    expect = { max_cut_ms = 2000, min_acked_share = 0.9 }
    event = [{ at_s = 0, do = "delay", site = "a", paths = [2], extra_ms = 243 }])",
                 6);
}

TEST(RareFaults, PictureThatLeavesAsItsOutputIsRemovedIsRecorded) {
  spdlog::set_level(spdlog::level::off);
  const drill::Drill drill = drill::parse_drill(R"(
    video = { mbps = 3 }
    venue = [{ name = "v1", cameras = 2 }]
    hub = [{ name = "a" }, { name = "b", routers = 0 }]
    production = [{ name = "home", outputs = 2, deliver = ["b"] }]
    event = [{ at_s = 0, do = "remove_output", output = "home/out2" }])");
  const drill::Staging staging(drill);
  drill::Lineup lineup = staging.opening();
  const Id output = id_of("home/out2");
  const Id replica = staging.whole_show(lineup)->outputs.at(output).replicas[0];
  lineup.apply(drill, drill.events.front(), {});
  World world(staging.network());
  drill::Record record;
  SimCluster cluster(drill, staging, world, record);
  world.run_for(3s);
  Version next = cluster.engineer().first_version();
  next.file = cluster.engineer().approve(next, staging.show_text(lineup), Insistence::kForce);
  ++next.number;

  std::optional<FrameNumber> leaving;
  world.tap = [&](const Machine& sender, const Address& from, const Batch& batch) {
    if (leaving || sender.config().id != replica || from == sender.config().paths.at(batch.path).address)
      return true;
    PacketHeader header;
    std::memcpy(&header, batch.bytes.data(), sizeof header);
    if (header.kind != PacketKind::kOutput || header.flow != output) return true;
    leaving = header.frame();
    world.after(0s, [&] { world.machine(replica).node()->reload(read_show(next)); });
    return true;
  };
  world.run_for(1s);
  EXPECT_EQ(record.streams.at({.output = output, .from = replica}).rows.back().frame, leaving);
}

}  // namespace
}  // namespace framelock::sim
