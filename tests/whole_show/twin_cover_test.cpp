// Twin gateways cover for each other over the venue's LAN, whatever state that is in.
#include "sim/show/play.h"
#include "studio.h"

namespace framelock::sim {
namespace {

/// At 57 ms frames go whole by three paths, with no time for a resend. At 48 they go in slices.
drill::Drill twins(std::string_view events, int delay_ms = 57, double loss = 0) {
  spdlog::set_level(spdlog::level::off);
  return drill::parse_drill(fmt::format(R"(
      duration_s = 2
      video = {{ mbps = 100, scan = true }}
      venue = [{{ name = "v1", cameras = 1, gateways = 2 }}]
      hub = [{{ name = "a" }}]
      network = {{ jitter_ms = 3, loss = {} }}
      link = [{{ between = ["v1", "a"], paths = [1], delay_ms = 12 }},
              {{ between = ["v1", "a"], paths = [2], delay_ms = 16 }},
              {{ between = ["v1", "a"], paths = [3], delay_ms = 17 }},
              {{ between = ["v1", "a"], paths = [4], delay_ms = 19 }}]
      operators = {{ per_minute = 0 }}
      production = [{{ name = "home", outputs = 1, delay_ms = {} }}]
      event = [{}])",
                                        loss, delay_ms, events));
}

std::string stop(std::string_view nodes, double at_s = 1.5) {
  return fmt::format(R"({{ at_s = {}, for_s = 0.12, do = "pause", node = [{}] }},)", at_s, nodes);
}

std::string on_lan(std::string_view fault) {
  return fmt::format(R"({{ at_s = 0, node = "v1/g1", paths = "lan", {} }},)", fault);
}

std::int64_t all_repeats(const Outcome& outcome) {
  return outcome.verdict.repeats + outcome.verdict.excused_repeats;
}

double bytes_ratio(const Outcome& outcome) {
  return static_cast<double>(outcome.media_bytes) / static_cast<double>(outcome.needed_bytes);
}

const std::string kNoLink = on_lan(R"(do = "cut")");
const std::string kTwinAndRouter = R"("v1/g1", "a/r3")";

TEST(TwinCover, ATwinAndARouterMayStopAtOnceAtAnyPointOfAFrame) {
  ASSERT_GT(all_repeats(play(twins(kNoLink + stop(kTwinAndRouter)))), 0);
  for (const int delay_ms : {57, 48}) {
    for (const double at_s : {1.5, 1.504, 1.508, 1.512, 1.516})
      EXPECT_EQ(all_repeats(play(twins(stop(kTwinAndRouter, at_s), delay_ms))), 0) << delay_ms << " " << at_s;
  }
}

TEST(TwinCover, SavesBytes) {
  EXPECT_LT(bytes_ratio(play(twins(""))), 2.65);
  EXPECT_GT(bytes_ratio(play(twins(kNoLink))), 2.8);
}

TEST(TwinCover, ABadLinkCostsOnlyBytes) {
  for (const std::string_view link :
       {R"(do = "cut")", R"(do = "cut", one_way = true)", R"(do = "cut", inbound = true)",
        R"(do = "loss", loss = 0.3)", R"(do = "delay", extra_ms = 30)", R"(do = "corrupt", share = 0.3)"}) {
    for (const std::string& fault : {stop(R"("v1/g1")"), stop(R"("v1/g2")"), stop(R"("a/r1")"),
                                     std::string(R"({ at_s = 1.5, do = "cut", site = "v1", paths = [1] })"),
                                     std::string(R"({ at_s = 1.5, do = "cut", site = "v1", paths = [2] })")})
      EXPECT_EQ(all_repeats(play(twins(on_lan(link) + fault, 57, 0.002))), 0) << link << " " << fault;
  }
}

TEST(TwinCover, ALinkThatStaysSilentIsGivenUp) {
  drill::Drill long_cut = twins(kNoLink);
  long_cut.duration = 10s;
  // Twins with no link send 2.95 times the bytes, and these twice as many for half a second.
  EXPECT_LT(bytes_ratio(play(long_cut)), 3.1);
}

TEST(TwinCover, ADeadUplinkBesideALiveLanCostsNoFrame) {
  for (const std::string_view way : {"", ", one_way = true"}) {
    for (const std::string_view twin : {"v1/g1", "v1/g2"}) {
      const std::string cut =
          fmt::format(R"({{ at_s = 1, do = "cut", node = "{}", paths = [1, 2, 3, 4]{} }})", twin, way);
      EXPECT_EQ(all_repeats(play(twins(cut, 57, 0.005))), 0) << cut;
    }
  }
}

TEST(TwinCover, AWordThatHasBeenChangedIsNotBelieved) {
  const Outcome outcome = play(twins(on_lan(R"(do = "corrupt", share = 1)")));
  EXPECT_GT(bytes_ratio(outcome), 2.8);
  EXPECT_EQ(all_repeats(outcome), 0);
}

}  // namespace
}  // namespace framelock::sim
