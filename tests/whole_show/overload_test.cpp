// A port or a thread that gets nearly as much as it can take, or more.
#include <gtest/gtest-spi.h>

#include "show/setting.h"
#include "sim/show/play.h"
#include "studio.h"

namespace framelock::sim {
namespace {

/// Four outputs bring the receiver 217 Mbit/s, in 18,400 packets a second.
Outcome play_with(const std::string& events, const std::string& slack = "") {
  spdlog::set_level(spdlog::level::off);
  return play(drill::parse_drill(R"(
      duration_s = 3
      video = { mbps = 50 }
      venue = [{ name = "v1", cameras = 4 }]
      hub = [{ name = "a", workers = 1 }]
      network = { delay_ms = [25, 50] }
      operators = { per_minute = 0 }
      expect = { max_repeats = 600 }
      production = [{ name = "home", outputs = 4)" +
                                 slack + " }]\nevent = [" + events + "]"));
}

class NearlyFullPort : public testing::TestWithParam<std::string> {};

TEST_P(NearlyFullPort, LosesNoFrameToAStop) {
  const Outcome outcome =
      play_with(fmt::format(R"({{ at_s = 0, do = "limit", node = "a/receiver", mbps = 290, queue_ms = 20 }},
                               {{ at_s = 1.002, for_s = 0.06, {0} }}, {{ at_s = 2.012, for_s = 0.06, {0} }})",
                            GetParam()),
                ", slack_ms = 80");
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_EQ(outcome.verdict.repeats, 0);
}

INSTANTIATE_TEST_SUITE_P(Stops, NearlyFullPort,
                         testing::Values(R"(do = "pause", node = "a")",
                                         R"(do = "isolate", node = "a/receiver")"));

TEST(ShortDelay, PicturesReturnAfterAnOverloadThatLeftNoFrameTimeForItsPace) {
  spdlog::set_level(spdlog::level::off);
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const Outcome outcome = play(drill::parse_drill(R"(
        duration_s = 3.6
        video = { fps = "25", mbps = 10, size_spread = 0.5 }
        venue = [{ name = "v1", cameras = 4 }]
        hub = [{ name = "a", receiver_workers = 2 }]
        network = { protection = "coded", delay_ms = [30, 40], loss = 0, mtu = 1280 }
        operators = { per_minute = 0 }
        production = [{ name = "home", outputs = 2, delay_ms = 100 }]
        [[event]]
        at_s = 0.5
        for_s = 1.6
        do = "limit"
        node = "a/receiver"
        inbound = true
        mbps = 14
        queue_ms = 20
        excuses = ["a/receiver"]
        recover_s = 0.6)",
                                                    "drill", {.seed = seed}));
    EXPECT_TRUE(outcome.passed()) << "seed " << seed << "\n" << outcome.to_string();
  }
}

Outcome overload_receiver(const std::string& how) {
  return play_with(R"({ at_s = 0.5, for_s = 2, node = "a/receiver", )" + how + " }");
}

class TenthTooMuch : public testing::TestWithParam<std::string> {};

TEST_P(TenthTooMuch, CostsUnder15PercentOfFramesAndNoneSoonAfter) {
  const Outcome outcome = overload_receiver(GetParam());
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_THAT(outcome.verdict.repeats, testing::AllOf(testing::Gt(0), testing::Lt(60)));
  EXPECT_LT(outcome.dark_after_events, 200ms);
}

INSTANTIATE_TEST_SUITE_P(Receiver, TenthTooMuch,
                         testing::Values(R"(do = "limit", mbps = 197, queue_ms = 5)",
                                         R"(do = "limit", mbps = 197, queue_ms = 100)",
                                         R"(do = "slow_threads", extra_us = 60)"));

/// Four cameras and outputs of 30 Mbit/s. The events last for 400 frames, and each leaves a port a tenth
/// short of its usual load, which with no slack is two copies. NoSlack is a tenth short of even one.
struct Overload {
  std::string name;
  std::string production;
  std::vector<std::string> events;
  std::string hubs = R"({ name = "a", workers = 1 })";
  std::string fps = "50";
};
void PrintTo(const Overload& overload, std::ostream* out) { *out << overload.name; }

std::string limit(std::string_view node, int mbps, std::string_view way = "inbound") {
  return fmt::format(R"(do = "limit", node = "{}", {} = true, mbps = {})", node, way, mbps);
}

/// Returns what it did cost.
std::int64_t expect_to_cost_at_most(int repeats, const Overload& overload) {
  spdlog::set_level(spdlog::level::off);
  std::string events;
  for (const std::string& event : overload.events) events += "{ at_s = 0.5, for_s = 2, " + event + " },";
  const Outcome outcome = play(
      drill::parse_drill(fmt::format(R"(
      duration_s = 3
      video = {{ mbps = 30, fps = "{}" }}
      venue = [{{ name = "v1", cameras = 4 }}]
      hub = [{}]
      network = {{ delay_ms = [25, 50] }}
      operators = {{ per_minute = 0 }}
      expect = {{ max_repeats = {} }}
      production = [{{ name = "home", outputs = 4, {} }}]
      event = [{}])",
                                     overload.fps, overload.hubs, repeats, overload.production, events)));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_LT(outcome.dark_after_events, 200ms);
  return outcome.verdict.repeats;
}

TEST(KnownBug, ATenthTooMuchCostsOnlyATenthOfTheFrames) {
  const auto repeats =
      expect_to_cost_at_most(400, {.production = "slack_ms = 0", .events = {limit("a/receiver", 120)}});
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(repeats, 40), "repeats");
}

class TenthTooMuchInAnyLayout : public testing::TestWithParam<Overload> {};

TEST_P(TenthTooMuchInAnyLayout, CostsUnder15PercentOfFramesAndNoneSoonAfter) {
  expect_to_cost_at_most(59, GetParam());
}

INSTANTIATE_TEST_SUITE_P(
    Ports, TenthTooMuchInAnyLayout,
    testing::Values(
        Overload{"NoSlack", "slack_ms = 0", {limit("a/receiver", 120)}},
        Overload{"ShortDelayAndShortQueue", "delay_ms = 90", {limit("a/receiver", 238) + ", queue_ms = 5"}},
        Overload{"FarStandby",
                 R"(delay_ms = 300, hub = "a", survive = "hub", deliver = ["a"])",
                 {limit("a/receiver", 125)},
                 R"({ name = "a", workers = 1 }, { name = "b", workers = 1 }, { name = "c", workers = 1 })"},
        Overload{"FarReplicas",
                 R"(hub = "a", survive = "router", deliver = ["b"])",
                 {limit("b/receiver", 503)},
                 R"({ name = "a", workers = 1 }, { name = "b", routers = 0, workers = 1 })"},
        Overload{"IntoEveryRouter",
                 "delay_ms = 200",
                 {limit("a/r1", 109), limit("a/r2", 120), limit("a/r3", 109)}},
        Overload{"IntoEveryRouterWithAShallowQueue",
                 "delay_ms = 200",
                 {limit("a/r1", 109) + ", queue_ms = 5", limit("a/r2", 120) + ", queue_ms = 5",
                  limit("a/r3", 109) + ", queue_ms = 5"}}),
    testing::PrintToStringParamName());

// A lease then has only two frames, so a replica cannot wait for a line of three before it sheds one.
TEST(TenthTooMuchAt30FramesASecond, CostsUnder15PercentOfFramesBehindAShortQueue) {
  expect_to_cost_at_most(
      35,
      {.production = "delay_ms = 200", .events = {limit("a/receiver", 119) + ", queue_ms = 5"}, .fps = "30"});
}

// Shares for its neighbours take up to two fifths of what a router sends, so its outputs lack more than a
// tenth.
TEST(TenthTooMuchOutOfEveryRouter, CostsUnderAQuarterOfFrames) {
  expect_to_cost_at_most(99, {.production = "delay_ms = 200",
                              .events = {limit("a/r1", 50, "one_way"), limit("a/r2", 73, "one_way"),
                                         limit("a/r3", 48, "one_way")}});
}

// Each batch holds the thread for so long that frames come to their turn at every lateness. The lopsided
// route puts the receiver's clock 0.8 ms behind.
TEST(CrawlingReceiver, HandsNothingOnLateThoughItsClockIsALittleWrong) {
  spdlog::set_level(spdlog::level::off);
  const Outcome outcome = play(drill::parse_drill(R"(
      duration_s = 4
      video = { mbps = 20, size_spread = 0.5 }
      venue = [{ name = "v1", cameras = 2 }]
      hub = [{ name = "a" }, { name = "b", routers = 0, receiver_workers = 1 }]
      network = { delay_ms = 30, jitter_ms = 0 }
      link = [{ between = ["a", "b"], delay_ms = 31.6, return_delay_ms = 30 }]
      operators = { per_minute = 0 }
      production = [{ name = "home", hub = "a", outputs = 1, layers = 2, survive = "router", deliver = ["b"] }]
      event = [{ at_s = 0.2, for_s = 3, do = "slow_threads", node = "b/receiver", extra_us = 1000, excuses = ["b/receiver"] }])"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

TEST(TwiceTooMuch, LeavesNearlyHalfOfTheFrames) {
  const Outcome outcome = overload_receiver(R"(do = "limit", mbps = 108)");
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_LT(outcome.verdict.repeats, 240);
  EXPECT_LT(outcome.dark_after_events, 200ms);
}

class NoOverload : public testing::TestWithParam<std::string> {};

TEST_P(NoOverload, ShedsNoFrame) {
  EXPECT_EQ(play_with("{ at_s = 0.5, " + GetParam() + " }").verdict.repeats, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Lookalikes, NoOverload,
    testing::Values(R"(do = "delay", node = "a/receiver", inbound = true, extra_ms = 15)",
                    R"(do = "jitter", node = "a/receiver", inbound = true, extra_ms = 15)",
                    R"(do = "loss", node = "a/receiver", inbound = true, loss = 0.05)",
                    R"(do = "limit", node = "a/r1", one_way = true, mbps = 40)"));

/// A fault of each router in turn, each amid a burst of warm takes, while the receiver's budget is not open.
class SickRouter : public testing::TestWithParam<std::tuple<std::string, std::vector<std::string>>> {};

TEST_P(SickRouter, CostsNoFrameThoughTheReceiverLimitsItsReplicas) {
  spdlog::set_level(spdlog::level::off);
  const auto& [port, faults] = GetParam();
  std::string events = fmt::format(R"({{ at_s = 0, node = "a/receiver", inbound = true, {} }})", port);
  for (int router = 1; router <= 3; ++router) {
    const double at_s = 2.2 * router - 1.5;
    events += fmt::format(R"(, {{ at_s = {}, for_s = 0.5, do = "burst", switches = 20 }})", at_s - 0.1);
    for (const std::string& fault : faults)
      events += fmt::format(R"(, {{ at_s = {}, for_s = 0.7, node = "a/r{}", {} }})", at_s, router, fault);
  }
  const Outcome outcome = play(drill::parse_drill(fmt::format(R"(
      duration_s = 6.2
      video = {{ mbps = 10 }}
      venue = [{{ name = "v1", cameras = 4 }}]
      hub = [{{ name = "a", workers = 1 }}]
      operators = {{ count = 6 }}
      production = [{{ name = "home", outputs = 4, carry = "all" }}]
      event = [{}])",
                                                              events)));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

// A LAN that jitters looks like a port with little room. The real port has room for 3.2 copies.
INSTANTIATE_TEST_SUITE_P(
    Ports, SickRouter,
    testing::Combine(testing::Values(R"(do = "jitter", extra_ms = 3)",
                                     R"(do = "limit", mbps = 140, queue_ms = 20)"),
                     testing::Values(std::vector<std::string>{R"(do = "delay", extra_ms = 40)",
                                                              R"(do = "jitter", extra_ms = 30)"},
                                     std::vector<std::string>{R"(do = "loss", loss = 0.3)"})));

TEST(OverloadedRouters, HaveIdleCamerasShedForThem) {
  spdlog::set_level(spdlog::level::off);
  const Outcome outcome = play(drill::parse_drill(R"(
      duration_s = 3
      video = { mbps = 50 }
      venue = [{ name = "v1", cameras = 12 }]
      hub = [{ name = "a", workers = 1 }]
      network = { delay_ms = [25, 50] }
      operators = { per_minute = 0 }
      production = [{ name = "home", outputs = 4, carry = "all" }]
      event = [{ at_s = 0.5, for_s = 2, do = "slow_threads", node = "a", extra_us = 22 }])"));
  EXPECT_GT(outcome.verdict.checks[drill::kCarried].failures, 0);
  EXPECT_LT(outcome.verdict.repeats, 30);
  EXPECT_LT(outcome.dark_after_events, 200ms);
}

TEST(OverloadedRouters, KeepMostFrames) {
  const Outcome outcome =
      play_with(R"({ at_s = 0.5, for_s = 2, do = "slow_threads", node = "a", extra_us = 42 })");
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_THAT(outcome.verdict.repeats, testing::AllOf(testing::Gt(0), testing::Lt(60)));
  EXPECT_LT(outcome.dark_after_events, 200ms);
}

}  // namespace
}  // namespace framelock::sim
