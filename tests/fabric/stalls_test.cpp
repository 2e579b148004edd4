// Busy machines whose threads stall at random, as they do on a host that is shared.
#include <random>

#include "fabric/fabric.h"

namespace framelock::sim {
namespace {

constexpr int kCameras = 24;

/// From the drill's start, each packet takes the workers of those nodes so much longer.
Scene busy(std::string_view nodes, int extra_us, double seconds) {
  return {.seconds = seconds,
          .mbps = 20,
          .cameras = kCameras,
          .hubs = R"({ name = "a", workers = 3 })",
          .production = R"(survive = "router", carry = "all")",
          .network = "delay_ms = [20, 80]",
          .events = fmt::format(R"({{ at_s = 0, do = "slow_threads", node = "{}", extra_us = {} }})", nodes,
                                extra_us)};
}

/// Each worker of the gateways and routers stalls about three times a second, for up to 50 ms.
class Stalls {
 public:
  explicit Stalls(World& world) : world_(world) {
    for (Machine& machine : world.machines()) {
      const NodeConfig& config = machine.config();
      if (config.role != Role::kVenue && config.role != Role::kRouter) continue;
      for (int thread = 1; thread <= config.workers; ++thread) plan_next(machine, thread);
    }
  }

 private:
  void plan_next(Machine& machine, int thread) {
    world_.at(world_.now() + static_cast<int>(random_() % 700) * 1ms, [this, &machine, thread] {
      machine.stall(thread, static_cast<int>(random_() % 50) * 1ms);
      plan_next(machine, thread);
    });
  }

  World& world_;
  std::mt19937 random_{static_cast<std::uint32_t>(GTEST_FLAG_GET(random_seed))};
};

/// How many cameras are shed, at each tenth of a second until `time`.
std::vector<int> shed_until(Fabric& fabric, Duration from, Duration time) {
  std::vector<int> shed;
  for (; from < time; from += 100ms) {
    fabric.run_to(from);
    shed.push_back(static_cast<int>(fabric.sum("v1", "streams_shed")));
  }
  return shed;
}

/// With those stalls, the gateway's worker is full at 8 us more for each packet, and the routers' at 58.
struct Machines {
  std::string nodes;
  int nearly_full_us = 0;
  int a_fifth_too_much_us = 0;
};
void PrintTo(const Machines& machines, std::ostream* out) { *out << machines.nodes; }

class Stalling : public testing::TestWithParam<Machines> {};

TEST_P(Stalling, ALoadThatFitsIsNeverShed) {
  Fabric fabric(busy(GetParam().nodes, GetParam().nearly_full_us, 6));
  fabric.run_to(0s);
  const Stalls stalls(fabric.world);
  EXPECT_THAT(shed_until(fabric, 0s, 6s), testing::Each(0));
}

TEST_P(Stalling, AFifthTooMuchSettlesWithUnderAThirdShed) {
  Fabric fabric(busy(GetParam().nodes, GetParam().a_fifth_too_much_us, 8));
  fabric.run_to(0s);
  const Stalls stalls(fabric.world);
  std::vector<int> shed = shed_until(fabric, 2s, 8s);
  std::ranges::sort(shed);
  EXPECT_GT(shed[shed.size() / 10], 0);
  EXPECT_LT(shed[shed.size() / 2], kCameras / 3);
}

TEST_P(Stalling, AllIsBackSoonAfterAnOverload) {
  Scene scene = busy(GetParam().nodes, GetParam().nearly_full_us * 6 / 7, 4);
  scene.events +=
      fmt::format(R"(, {{ at_s = 0.5, for_s = 1, do = "slow_threads", node = "{}", extra_us = {} }})",
                  GetParam().nodes, GetParam().nearly_full_us * 2 / 3);
  Fabric fabric(scene);
  EXPECT_THAT(shed_until(fabric, 0s, 1500ms), testing::Contains(testing::Gt(0)));
  EXPECT_THAT(shed_until(fabric, 3500ms, 4s), testing::Each(0));
}

INSTANTIATE_TEST_SUITE_P(Workers, Stalling, testing::Values(Machines{"v1", 7, 10}, Machines{"a", 55, 70}));

TEST(Pauses, OneOfAnyNodeInEachSecondShedsNothing) {
  for (const auto& [paused, extra_us] : {std::pair("a", 42), {"v1", 15}}) {
    Scene scene = busy("a", extra_us, 6);
    for (int second = 0; second < 6; ++second)
      scene.events +=
          fmt::format(R"(, {{ at_s = {}.5, for_s = 0.12, do = "pause", node = "{}" }})", second, paused);
    Fabric fabric(scene);
    EXPECT_THAT(shed_until(fabric, 0s, 6500ms), testing::Each(0)) << paused;
  }
}

TEST(FullRouters, AreNotTakenForFullPaths) {
  Fabric fabric(busy("a", 400, 3));
  EXPECT_EQ(fabric.first_alarm("v", "congested", 3s), "");
  EXPECT_NE(fabric.alarms("a", "overloaded"), "");
}

}  // namespace
}  // namespace framelock::sim
