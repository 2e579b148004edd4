// A machine that stands still must not pass for paths that fail together, which doubles a venue's bytes.
#include "fabric/fabric.h"

namespace framelock::sim {
namespace {

/// What the venue sends two seconds after the events, as a multiple of what it sent before.
double bytes_after(const std::string& events) {
  Fabric fabric({.seconds = 4,
                 .mbps = 40,
                 .cameras = 2,
                 .network = "delay_ms = 75, loss = 0",
                 .links = R"({ between = ["v1", "a"], paths = [1], delay_ms = 5 })",
                 .events = events});
  double bytes = 0;
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    bytes += sender.name == "v1" ? static_cast<double>(batch.bytes.size()) : 0;
    return true;
  });
  const auto bytes_from = [&](Duration start) {
    fabric.run_to(start);
    bytes = 0;
    fabric.run_to(start + 200ms);
    return bytes;
  };
  const double before = bytes_from(0s);
  return bytes_from(2500ms) / before;
}

std::string slow_paths_fail(double at_s) {
  return fmt::format(R"({{ at_s = {}, for_s = 0.07, do = "cut", site = "v1", paths = [2, 3, 4] }},)", at_s);
}

TEST(Standstills, PathsThatFailTogetherAreProtectedThoughMachinesStopBeforeAndAfter) {
  EXPECT_GT(bytes_after(slow_paths_fail(1.1) +
                        R"({ at_s = 0.3, for_s = 0.15, do = "pause", node = ["v1", "a"] },
                           { at_s = 1.9, for_s = 0.15, do = "pause", node = ["v1", "a"] })"),
            1.5);
}

TEST(Standstills, TwoRoutersStillSeePathsFailTogetherWhileTheThirdStandsStill) {
  EXPECT_GT(
      bytes_after(slow_paths_fail(0.5) + R"({ at_s = 0.5, for_s = 0.15, do = "pause", node = "a/r1" })"),
      1.5);
}

TEST(Standstills, WhatIsLostOfAGatewaysCatchingUpIsNotHeldAgainstThePaths) {
  EXPECT_LT(bytes_after(slow_paths_fail(0.65) + R"({ at_s = 0.5, for_s = 0.15, do = "pause", node = "v1" })"),
            1.1);
}

// A host that stops a whole machine stops its network card too.
TEST(Standstills, WhatAStoppedRouterDropsIsNotHeldAgainstThePaths) {
  for (const double at_s : {0.5, 0.54, 0.58}) {
    EXPECT_LT(bytes_after(fmt::format(R"({{ {0}, do = "pause" }}, {{ {0}, do = "cut", inbound = true }})",
                                      fmt::format(R"(at_s = {}, for_s = 0.15, node = "a/r1")", at_s))),
              1.1)
        << at_s;
  }
}

}  // namespace
}  // namespace framelock::sim
