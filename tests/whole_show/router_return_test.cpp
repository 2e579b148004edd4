// What a router's death and return must not cost.
#include "media/packet.h"
#include "sim/show/play.h"
#include "studio.h"

namespace framelock::sim {
namespace {

TEST(RouterReturn, NoShareGoesToARouterThatAnswersButLacksTheTime) {
  Studio studio(R"({ at_s = 0, for_s = 1, do = "kill", node = "a/r3" })", "", 10);
  const Machine& router = studio.cluster.machine(id_of("a/r3"));
  const Machine& gateway = studio.cluster.machine(id_of("v1"));
  studio.world.run_for(900ms);

  int packets = 0;
  studio.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& batch) {
    const Address control = router.config().paths.at(batch.path).address;
    packets += &sender == &gateway && batch.peer.ip == control.ip && batch.peer.port > control.port &&
               batch.peer.port <= control.port + router.config().workers;
    return true;
  };
  const auto has_time = [&] { return router.node() != nullptr && router.node()->timebase().locked; };
  studio.world.run_until([&] { return gateway.node()->link(gateway.now(), id_of("a/r3")).up; }, 1s);
  const Duration deaf_for = studio.world.run_until(has_time, 1s);
  ASSERT_GT(deaf_for, 3 * studio.show->rate.period()) << "The race was not met.";
  EXPECT_EQ(packets, 0);

  studio.world.run_for(200ms);
  EXPECT_GT(packets, 0);
}

// Small frames that come with 4 ms of jitter look like a port with room for under three copies. A
// standby that is limited by that loses frames to about two deaths in five.
TEST(RouterReturn, JitterOnTheLanDoesNotHoldBackTheStandbyInAnotherHub) {
  spdlog::set_level(spdlog::level::off);
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    const Outcome outcome = play(drill::parse_drill(R"(
        duration_s = 12
        video = { mbps = 1 }
        venue = [{ name = "v1", cameras = 4 }, { name = "v2", cameras = 4 }]
        hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
        network = { delay_ms = 40 }
        link = [{ between = ["v1", "a"], delay_ms = 20 }, { between = ["v2", "a"], delay_ms = 80 }]
        operators = { count = 6, per_minute = 2400 }
        production = [{ name = "world", outputs = 8, hub = "a", survive = "hub", deliver = ["a"] }]
        event = [{ at_s = 0, do = "jitter", node = "a/receiver", extra_ms = 4 },
                 { at_s = 1, for_s = 1, do = "kill", node = "a/r1" },
                 { at_s = 5, for_s = 1, do = "kill", node = "a/r1" },
                 { at_s = 9, for_s = 1, do = "kill", node = "a/r1" }])",
                                                    "drill", {.seed = seed}));
    EXPECT_TRUE(outcome.passed()) << "seed " << seed << "\n" << outcome.to_string();
  }
}

TEST(RouterReturn, NoJitterThatFitsTheWindowMakesADeathCostFrames) {
  spdlog::set_level(spdlog::level::off);
  for (const auto* hubs :
       {R"({ name = "a" })",
        R"({ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 })"}) {
    for (const auto& [mbps, jitter_ms] : {std::pair(1, 15), {10, 6}}) {
      const Outcome outcome = play(drill::parse_drill(fmt::format(R"(
          duration_s = 3
          video = {{ mbps = {} }}
          venue = [{{ name = "v1", cameras = 4 }}]
          hub = [{}]
          production = [{{ name = "world", outputs = 8 }}]
          event = [{{ at_s = 0, do = "jitter", node = "a/receiver", extra_ms = {} }},
                   {{ at_s = 1.5, for_s = 1, do = "kill", node = "a/r1" }}])",
                                                                  mbps, hubs, jitter_ms)));
      EXPECT_TRUE(outcome.passed()) << hubs << ", " << mbps << " Mbit/s\n" << outcome.to_string();
    }
  }
}

// The router that has returned is heard before it can vote, so the other two must give its slots up.
TEST(RouterReturn, TheOtherTwoDoNotWaitForItWhenTheLinkBetweenThemSlows) {
  spdlog::set_level(spdlog::level::off);
  const Outcome outcome = play(drill::parse_drill(R"(
      duration_s = 3.5
      video = { mbps = 0.1 }
      venue = [{ name = "v1", cameras = 2 }]
      hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
      network = { delay_ms = 30, loss = 0 }
      operators = { per_minute = 0 }
      production = [{ name = "world", outputs = 1 }]
      event = [{ at_s = 1, for_s = 1, do = "kill", node = "b/r1" },
               { at_s = 1.95, for_s = 0.6, do = "delay", between = ["a", "c"], extra_ms = 30 }])"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

}  // namespace
}  // namespace framelock::sim
