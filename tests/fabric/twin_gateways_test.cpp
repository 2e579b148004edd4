// Venue v1 has twin gateways, and synthetic cameras.
#include "fabric/fabric.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;

/// The packets that a gateway sends in the next half second, for each that its two cameras on air fill.
double expansion(Fabric& fabric, std::string_view gateway) {
  const double before = fabric.sum(gateway, "media_packets_sent_total");
  fabric.world.run_for(500ms);
  return (fabric.sum(gateway, "media_packets_sent_total") - before) / (2 * 25 * 541);
}

TEST(TwinGatewayFabric, EachSendsItsPartUntilItIsAlone) {
  Fabric fabric({.seconds = 5,
                 .mbps = 300,
                 .cameras = 2,
                 .network = "delay_ms = 30, loss = 0",
                 .events = R"({ at_s = 1, for_s = 1.5, do = "kill", node = "v1/g1" })",
                 .gateways = 2});
  fabric.run_to(0s);
  EXPECT_NEAR(expansion(fabric, "v1/"), 2.3, 0.1);
  EXPECT_EQ(fabric.sum("v1/", "twin_link_up"), 2);
  fabric.run_to(1400ms);
  EXPECT_NEAR(expansion(fabric, "v1/g2"), 2.02, 0.1);
  EXPECT_THAT(fabric.alarms("v1/g2", "twin_down"), HasSubstr("alone"));
  EXPECT_EQ(fabric.sum("v1/g2", "twin_link_up"), 0);
  fabric.run_to(4s);
  EXPECT_NEAR(expansion(fabric, "v1/"), 2.3, 0.1);
  EXPECT_EQ(fabric.alarms("v1", "twin_down"), "");
  EXPECT_EQ(fabric.sum("a/r", "media_packets_other_version_total"), 0);
  fabric.finish();
}

TEST(TwinGatewayFabric, OneWhoseTwinHalfWorksSendsAsIfItWereAlone) {
  for (const std::string fault :
       {R"(do = "loss", loss = 0.7)", R"(do = "delay", extra_ms = 250, one_way = true)"}) {
    SCOPED_TRACE(fault);
    Fabric fabric({.seconds = 4,
                   .mbps = 300,
                   .cameras = 2,
                   .network = "delay_ms = 30, loss = 0",
                   .events = fmt::format(R"({{ at_s = 0, node = "v1/g1", {} }})", fault),
                   .gateways = 2});
    fabric.run_to(3s);
    EXPECT_NEAR(expansion(fabric, "v1/g2"), 2.02, 0.1);
    fabric.finish();
  }
}

TEST(TwinGatewayFabric, OneWhosePacketsAlwaysComeSecondSeesNoLoss) {
  Fabric fabric({.seconds = 5,
                 .mbps = 3,
                 .cameras = 4,
                 .production = R"(survive = "router", carry = "all")",
                 .network = R"(delay_ms = 30, loss = 0, protection = "duplicate")",
                 .events = R"({ at_s = 0, do = "delay", node = "v1/g2", extra_ms = 20 },
                              { at_s = 0, for_s = 0.1, do = "kill", node = "v1/g2" })",
                 .gateways = 2});
  fabric.run_to(4s);
  EXPECT_GT(fabric.sum("v1/g2", "media_path_packets_total"), 1000);
  EXPECT_EQ(fabric.sum("v1/g2", "media_path_lost_total"), 0);
  fabric.finish();
}

TEST(TwinGatewayFabric, ColdCutsLandWhileOneIsLostAndThenARouter) {
  for (const std::string gateway : {"v1/g1", "v1/g2"}) {
    Fabric fabric({.cameras = 12,
                   .operators = "per_minute = 600, zipf = 0, exact_share = 0",
                   .events = fmt::format(R"({{ at_s = 1, do = "kill", node = "{}" }},
                                            {{ at_s = 3, do = "kill", node = "a/r1" }})",
                                         gateway),
                   .gateways = 2});
    EXPECT_GT(fabric.finish().acked, 30);
  }
}

TEST(TwinGatewayFabric, BothShedIdleCamerasFromTheirSharedPathsAndTakeThemBack) {
  Fabric fabric({.seconds = 16,
                 .mbps = 20,
                 .cameras = 12,
                 .production = R"(survive = "router", carry = "all")",
                 .events = R"({ at_s = 1, for_s = 6, do = "limit", site = "v1", mbps = 75 })",
                 .gateways = 2});
  fabric.run_to(1300ms);
  for (const char* gateway : {"v1/g1", "v1/g2"})
    EXPECT_THAT(fabric.alarms(gateway, "congested"), HasSubstr("not on air"));
  fabric.finish(drill::kCarried);
  EXPECT_EQ(fabric.alarms("v", "congested"), "");
  EXPECT_EQ(fabric.sum("v1", "streams_sent"), 24);
}

}  // namespace
}  // namespace framelock::sim
