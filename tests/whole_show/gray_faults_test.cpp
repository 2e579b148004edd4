// Routers and hubs that are neither well nor dead.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "drill/file/drill_file.h"
#include "schedule/slot_log.h"
#include "show/setting.h"
#include "sim/show/play.h"
#include "sim/show/sim_operators.h"

namespace framelock::sim {
namespace {

std::string drill_text(const std::string& name) {
  return read_text_file(SOURCE_DIR "/drills/" + name + ".toml");
}

class GrayDrills : public testing::TestWithParam<std::tuple<std::string, std::uint64_t>> {};

TEST_P(GrayDrills, Pass) {
  spdlog::set_level(spdlog::level::off);
  const auto& [name, seed] = GetParam();
  const Outcome outcome = play(drill::parse_drill(drill_text(name), name, {.seed = seed}));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

auto seeds_of(const std::string& name) {
  return testing::Combine(testing::Values(name), testing::Values<std::uint64_t>(1, 2, 3));
}

INSTANTIATE_TEST_SUITE_P(SlowRouter, GrayDrills, seeds_of("slow-router"));
INSTANTIATE_TEST_SUITE_P(HubReturns, GrayDrills, seeds_of("hub-returns"));
INSTANTIATE_TEST_SUITE_P(TwoDelays, GrayDrills, seeds_of("two-delays"));

TEST(SlowRouter, DelaysNoCutMoreThanADeadOne) {
  spdlog::set_level(spdlog::level::off);
  const auto play_with =
      [](const std::string& fault) {
        return play(drill::parse_drill(R"(
      duration_s = 8
      video = { mbps = 0.1 }
      venue = [{ name = "v1", cameras = 4 }]
      hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
      production = [{ name = "world", outputs = 2, hub = "c", deliver = ["a"] }]
      network = { delay_ms = 20, loss = 0 }
      operators = { count = 2, per_minute = 600, preview_share = 0.5 }
      event = [{ at_s = 0, )" + fault + " }]"));
      };
  const Outcome dead = play_with(R"(do = "kill", node = "c")");
  for (const std::string fault : {R"(do = "delay", site = "c", extra_ms = 40)",
                                  R"(do = "delay", between = ["*", "c"], one_way = true, extra_ms = 300)",
                                  R"(do = "jitter", site = "c", extra_ms = 150)"}) {
    const Outcome slow = play_with(fault);
    EXPECT_TRUE(slow.passed()) << fault << "\n" << slow.to_string();
    EXPECT_LE(slow.verdict.cut.max, dead.verdict.cut.max + 20ms) << fault;  // A cut lands on a whole frame.
  }
}

/// Paris is 400 ms slower from 2 s to 6 s.
void expect_slow_paris_to_pass(std::uint64_t seed, const std::string& more_events = "") {
  spdlog::set_level(spdlog::level::off);
  const std::string text = R"(
      duration_s = 9
      video = { mbps = 0.1 }
      venue = [{ name = "porto", cameras = 3 }, { name = "turin", cameras = 3 }]
      hub = [{ name = "london", routers = 1 }, { name = "paris", routers = 1 }, { name = "oslo", routers = 1 }]
      network = { delay_ms = [20, 80], jitter_ms = 3, loss = 0.005, loss_burst = 1 }
      production = [{ name = "world", outputs = 3, delay_ms = 300, deliver = ["london"] }]
      operators = { count = 1, per_minute = 600 }
      expect = { max_cut_ms = 2000, min_acked_share = 0.9 }
      event = [{ at_s = 2, for_s = 4, do = "delay", site = "paris", extra_ms = 400 }, )";
  const Outcome outcome = play(drill::parse_drill(text + more_events + "]", "slow", {.seed = seed}));
  EXPECT_TRUE(outcome.passed()) << "seed " << seed << "\n" << outcome.to_string();
}

// Its paths lapse one by one, so the lead rises just as its slots begin to be given up.
TEST(SlowRouter, CostsNoFrameWhenTheLeadThatItRaisedSettles) {
  for (const std::uint64_t seed : {42, 140, 176, 266}) expect_slow_paris_to_pass(seed);
}

TEST(SlowRouter, ThatIsQuickAgainStandsInForADeadOneBeforeItIsMeasuredSo) {
  for (const std::uint64_t seed : {1, 2, 3})
    expect_slow_paris_to_pass(seed, R"({ at_s = 7.1, do = "kill", node = "oslo" })");
}

/// london/r1 is 400 ms slower from 1 s to 3 s.
void expect_death_after_slowness_to_pass(const char* slack, double dies_at, const char* dead,
                                         std::uint64_t seed = 1) {
  spdlog::set_level(spdlog::level::off);
  const std::string text = fmt::format(R"(
      duration_s = 5.5
      video = {{ mbps = 0.1 }}
      venue = [{{ name = "v1", cameras = 4 }}]
      hub = [{{ name = "london" }}]
      production = [{{ name = "home", outputs = 2, survive = "router"{} }}]
      network = {{ delay_ms = [20, 60] }}
      operators = {{ count = 2, per_minute = 240, remote_share = 0 }}
      event = [{{ at_s = 1, for_s = 2, do = "delay", node = "london/r1", extra_ms = 400 }},
               {{ at_s = {}, for_s = 1, do = "kill", node = "{}" }}])",
                                       slack, dies_at, dead);
  const Outcome outcome = play(drill::parse_drill(text, "slow", {.seed = seed}));
  EXPECT_TRUE(outcome.passed()) << dead << " at " << dies_at << slack << ", seed " << seed << "\n"
                                << outcome.to_string();
}

TEST(SlowRouter, IsTrustedAgainATenthOfASecondAfterItRecovers) {
  for (const char* slack : {"", ", slack_ms = 0"}) {
    for (const double dies_at : {3.1, 3.5, 4.2}) {
      for (const char* dead : {"london/r2", "london/r3"})
        expect_death_after_slowness_to_pass(slack, dies_at, dead);
    }
  }
}

// In about one seed in four, the probes have yet to show the recovery when the other router dies.
TEST(SlowRouter, IsTrustedAgainByItsReportsBeforeItsProbes) {
  for (std::uint64_t seed = 2; seed <= 16; ++seed)
    expect_death_after_slowness_to_pass(", slack_ms = 0", 3.1, "london/r2", seed);
}

TEST(HubReturns, WithEveryTakeOfItsOperatorInOrder) {
  spdlog::set_level(spdlog::level::off);
  const Outcome outcome = play(drill::parse_drill(R"(
    duration_s = 2.5
    video = { mbps = 0.1 }
    venue = [{ name = "v1", cameras = 4 }]
    hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
    production = [{ name = "world", outputs = 2, deliver = ["a", "b"] }]
    network = { delay_ms = 20, loss = 0 }
    operators = { count = 3, per_minute = 0, exact_share = 0 }
    expect = { min_acked_share = 1, max_cut_ms = 2000 }
    event = [{ at_s = 0.5, for_s = 0.8, do = "cut", site = "c" },
             { at_s = 0.52, for_s = 1, do = "burst", switches = 110 }])"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

TEST(HubReturns, WithoutSlowingColdCutsByWhatItMeasuredMeanwhile) {
  spdlog::set_level(spdlog::level::off);
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Outcome outcome = play(drill::parse_drill(R"(
      duration_s = 3
      video = { mbps = 0.1 }
      venue = [{ name = "v1", cameras = 24 }]
      hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
      production = [{ name = "world", outputs = 4, hub = "c", deliver = ["a"], delay_ms = 500 }]
      network = { delay_ms = 10, loss = 0 }
      operators = { count = 2, per_minute = 1200, zipf = 0, exact_share = 0 }
      expect = { max_cut_ms = 650 }
      event = [{ at_s = 0.5, for_s = 0.6, do = "delay", site = "c", extra_ms = 400 }])",
                                                    "drill", {.seed = seed}));
    EXPECT_TRUE(outcome.passed()) << "seed " << seed << "\n" << outcome.to_string();
  }
}

TEST(SlowRouter, WhoseDeskReachesOneReplicaLongBeforeTheOtherCostsNeitherAColdFrame) {
  spdlog::set_level(spdlog::level::off);
  const drill::Drill drill = drill::parse_drill(R"(
    duration_s = 4
    video = { mbps = 0.1 }
    venue = [{ name = "v1", cameras = 24 }]
    hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
    production = [{ name = "world", outputs = 4, deliver = ["a", "b"] }]
    network = { delay_ms = 80, loss = 0 }
    operators = { count = 3, per_minute = 600, zipf = 0, exact_share = 0 }
    event = [{ at_s = 0, do = "delay", between = ["c", "*"], one_way = true, extra_ms = 100 },
             { at_s = 0, do = "delay", between = ["c", "b"], one_way = true, extra_ms = 400 }])");
  const drill::Staging staging(drill);
  World world(staging.network());
  drill::Record record;
  std::optional<SimOperators> operators;
  SimCluster cluster(drill, staging, world, record);
  const ShowPtr show = staging.whole_show(staging.opening());
  world.run_for(3s);
  const FrameNumber first = show->rate.frame_at(world.now());
  const schedule::TickRange frames{first, first + 199};
  cluster.start_events();
  operators.emplace(drill, *show, world, cluster);
  world.run_for(drill.duration + 1s);
  for (const auto& [id, output] : show->outputs) {
    const auto& rows = record.streams.at({id, id_of("b/receiver"), id_of("b/r1")}).rows;
    const auto is_aired = [&](const drill::Row& row) { return row.picture && frames.contains(row.frame); };
    EXPECT_EQ(std::ranges::count_if(rows, is_aired), 200) << output.name;
  }
}

TEST(SlowRouter, IsNamedInAnAlarm) {
  spdlog::set_level(spdlog::level::off);
  const drill::Drill drill = drill::parse_drill(drill_text("slow-router"));
  const drill::Staging staging(drill);
  World world(staging.network());
  drill::Record record;
  SimCluster cluster(drill, staging, world, record);
  const auto slow_routers = [&] {
    Machine& router = world.machine(id_of("london/r1"));
    std::vector<std::string> names;
    const Status status = router.node()->status(router.now());
    for (const Alarm& alarm : status.alarms) {
      if (alarm.kind == "router_slow") names.push_back(alarm.subject);
    }
    return names;
  };
  world.run_for(3s);
  EXPECT_TRUE(slow_routers().empty());
  cluster.start_events();
  world.run_for(6s);
  EXPECT_EQ(slow_routers(), std::vector<std::string>{"helsinki/r1"});
}

}  // namespace
}  // namespace framelock::sim
