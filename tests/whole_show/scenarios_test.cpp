// CI's share of the random drills. `framelock simulate` runs any number more.
#include "sim/show/scenarios.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "drill/file/drill_file.h"
#include "sim/show/play.h"
#include "sim/show/sim_cluster.h"

namespace framelock::sim {
namespace {

constexpr int kSeedsInShard = 10;

Outcome play_seed(const std::string& scenario, std::uint64_t seed) {
  spdlog::set_level(spdlog::level::off);
  return play(drill::parse_drill(draw_drill(kScenarios.at(scenario), seed)));
}

class RandomDrills : public testing::TestWithParam<std::tuple<std::string, int>> {};

TEST_P(RandomDrills, KeepEveryPromise) {
  const auto& [scenario, shard] = GetParam();
  for (int seed = shard * kSeedsInShard + 1; seed <= (shard + 1) * kSeedsInShard; ++seed) {
    SCOPED_TRACE(fmt::format("framelock simulate {} --seed {}", scenario, seed));
    const Outcome outcome = play_seed(scenario, seed);
    EXPECT_TRUE(outcome.passed()) << outcome.to_string();
    EXPECT_GT(outcome.verdict.pictures, 0);
    // In a storm, a router may have nobody to rejoin.
    EXPECT_TRUE(scenario.ends_with("storm") ||
                ((scenario == "cascades" || scenario == "followers") && seed % 2 == 1) ||
                outcome.longest_rejoin <= 3s)
        << to_ms(outcome.longest_rejoin) << " ms";
  }
}

/// Their frames are large, so these are few. Even seeds have single faults, and odd ones storms.
TEST(RandomDrillsInSlices, KeepEveryPromise) {
  for (int seed = 1; seed <= 4; ++seed) {
    const Outcome outcome = play_seed("slices", seed);
    EXPECT_TRUE(outcome.passed()) << "seed " << seed << '\n' << outcome.to_string();
    EXPECT_GT(outcome.verdict.pictures, 0);
  }
}

auto shards(const std::string& scenario, int count) {
  return testing::Combine(testing::Values(scenario), testing::Range(0, count));
}

INSTANTIATE_TEST_SUITE_P(Single, RandomDrills, shards("single", 6));
INSTANTIATE_TEST_SUITE_P(Storm, RandomDrills, shards("storm", 3));
INSTANTIATE_TEST_SUITE_P(FarHubs, RandomDrills, shards("far-hubs", 10));
INSTANTIATE_TEST_SUITE_P(PowerCut, RandomDrills, shards("power-cut", 2));
INSTANTIATE_TEST_SUITE_P(Gray, RandomDrills, shards("gray", 7));
INSTANTIATE_TEST_SUITE_P(ColdTakes, RandomDrills, shards("cold-takes", 5));
INSTANTIATE_TEST_SUITE_P(SharedCameras, RandomDrills, shards("shared-cameras", 3));
INSTANTIATE_TEST_SUITE_P(DeadSources, RandomDrills, shards("dead-sources", 2));
INSTANTIATE_TEST_SUITE_P(GrayStorm, RandomDrills, shards("gray-storm", 2));
INSTANTIATE_TEST_SUITE_P(Overload, RandomDrills, shards("overload", 1));
INSTANTIATE_TEST_SUITE_P(Cascades, RandomDrills, shards("cascades", 1));
INSTANTIATE_TEST_SUITE_P(Followers, RandomDrills, shards("followers", 2));
INSTANTIATE_TEST_SUITE_P(Lines, RandomDrills, shards("lines", 2));
INSTANTIATE_TEST_SUITE_P(Leases, RandomDrills, shards("leases", 3));
INSTANTIATE_TEST_SUITE_P(SickMachines, RandomDrills, shards("sick-machines", 3));
INSTANTIATE_TEST_SUITE_P(SickStorm, RandomDrills, shards("sick-storm", 2));

TEST(RandomOverload, DrawsOnlyDrillsThatCanBeRead) {
  for (int seed = 1; seed <= 3000; ++seed)
    EXPECT_NO_THROW(drill::parse_drill(draw_drill(Scenario::kOverload, seed))) << seed;
}

const std::string kFarHubs = R"(
    video = { mbps = 0.1 }
    venue = [{ name = "v1", cameras = 24 }]
    hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
    production = [{ name = "world", outputs = 4, deliver = ["a", "b"] }]
    network = { delay_ms = 80, loss = 0 }
)";

TEST(FarHubs, ReplicaThatTheDeskCannotReachStillGetsAColdCamerasFirstFrame) {
  const Outcome outcome = play(drill::parse_drill(kFarHubs + R"(
    duration_s = 6
    operators = { per_minute = 600, zipf = 0 }
    event = [{ at_s = 0, do = "cut", between = ["a", "b"], one_way = true }])"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

TEST(FarHubs, NextRouterMayGoAsSoonAsTheRestartedOneSaysThatItVotes) {
  const drill::Drill drill =
      drill::parse_drill(kFarHubs + R"(event = [{ at_s = 0, for_s = 0.01, do = "kill", node = "b/r1" }])");
  const drill::Staging staging(drill);
  World world(staging.network());
  drill::Record record;
  SimCluster cluster(drill, staging, world, record);
  world.run_for(3s);
  cluster.start_events();
  world.run_for(20ms);
  Machine& restarted = world.machine(id_of("b/r1"));
  const auto votes = [&] {
    const Status status = restarted.node()->status(restarted.now());
    return std::ranges::find(status.metrics, "schedule_votes", &Metric::name)->value == 1;
  };
  ASSERT_LT(world.run_until(votes, 3s), 3s);
  world.machine(id_of("c/r1")).kill();
  record.streams.clear();
  world.run_for(3s);
  const auto& rows = record.streams.at({id_of("world/out1"), id_of("a/receiver")}).rows;
  EXPECT_EQ(std::ranges::count(rows, true, &drill::Row::picture), 150);
}

TEST(Simulator, SeedFixesTheWholeRun) {
  const Outcome one = play_seed("storm", 7);
  const Outcome other = play_seed("storm", 7);
  EXPECT_EQ(one.to_string(), other.to_string());
  EXPECT_EQ(one.verdict.wait.max, other.verdict.wait.max);
  EXPECT_NE(one.to_string(), play_seed("storm", 8).to_string());
}

TEST(Simulator, FailsADrillThatNoSystemCouldPass) {
  const Outcome outcome = play(drill::parse_drill(R"(
    duration_s = 2
    video = { mbps = 0.1 }
    venue = [{ name = "v1", cameras = 2 }]
    hub = [{ name = "a" }]
    production = [{ name = "home", outputs = 1 }]
    event = [{ at_s = 0.5, for_s = 1, do = "cut", site = "v1" }])"));
  EXPECT_FALSE(outcome.passed());
  EXPECT_GE(outcome.verdict.repeats, 40);
}

}  // namespace
}  // namespace framelock::sim
