// Routers keep sealed what they do not air, and receivers are patient while their frames come early.
#include "fabric/fabric.h"

namespace framelock::sim {
namespace {

class Sealed : public Protected {
 protected:
  static Scene scene() {
    return {.seconds = 3,
            .mbps = 100,
            .production = R"(survive = "router", carry = "all")",
            .network = network("delay_ms = [20, 80], loss = 0.001"),
            .operators = "per_minute = 300"};
  }
};
INSTANTIATE_TEST_SUITE_P(Fabric, Sealed, testing::Values("coded", "duplicate"),
                         [](const auto& mode) { return mode.param; });

TEST_P(Sealed, APathThatCorruptsCostsNoFrameEvenAsARouterDiesAmidCuts) {
  for (const double share : {0.3, 1.0}) {
    Scene scene = Sealed::scene();
    scene.events =
        fmt::format(R"({{ at_s = 0.2, for_s = 1.3, do = "corrupt", site = "a", paths = [2], share = {} }},
                                  {{ at_s = 2.2, for_s = 5, do = "kill", node = "a/r1" }})",
                    share);
    Fabric fabric(scene);
    fabric.run_to(2s);
    EXPECT_GT(fabric.sum("a/r", "media_packets_kept_sealed_total"),
              fabric.sum("a/r", "media_packets_merged_total") / 2);
    EXPECT_GT(fabric.sum("a/r", "media_packets_forged_total"), 0);
    const drill::Verdict verdict = fabric.finish();
    EXPECT_EQ(verdict.repeats, 0) << share;
    EXPECT_GT(verdict.checks[drill::kCarried].checked, 0);
  }
}

TEST(SealedAudit, FindsCarriedFramesWhosePacketsAllCameButAreFalse) {
  Scene scene{.seconds = 3, .mbps = 100, .production = R"(survive = "router", carry = "all")"};
  Fabric fabric(scene);
  fabric.tap_media([](const NodeConfig& /*sender*/, const Address& /*from*/, const Batch& batch) {
    // Each run's first packet is left to vouch for it.
    if (Packet::parse(batch.bytes)->header.flow != id_of("v1/cam4")) return true;
    for (std::size_t end = 2 * batch.packet_bytes; end <= batch.bytes.size(); end += batch.packet_bytes)
      const_cast<std::uint8_t&>(batch.bytes[end - 1]) ^= 1;
    return true;
  });
  fabric.finish(drill::kCarried);
  EXPECT_GT(fabric.waived_finding.failures, 0);
}

TEST(PatientReceiver, WaitsLongerOnlyWhileItsFramesComeEarly) {
  Fabric fabric(
      {.seconds = 2, .mbps = 100, .events = R"({ at_s = 1, do = "kill", node = "v2", excuses = ["v2"] })"});
  const auto holdoff_at = [&](Duration time) {
    fabric.run_to(time);
    return fabric.world.machine(id_of("a/receiver")).node()->worker(0).longest_holdoff();
  };
  EXPECT_EQ(holdoff_at(900ms), 7ms);
  EXPECT_EQ(holdoff_at(1500ms), InterruptModerator::kUsualHoldoff);
  EXPECT_EQ(fabric.finish().repeats, 0);
}

TEST(PatientReceiver, WaitsWithATwinTooAndStillHearsItInTimeToRepeat) {
  Fabric fabric({.seconds = 2,
                 .mbps = 100,
                 .hubs = R"({ name = "a", receivers = 2 })",
                 .events = R"({ at_s = 1, do = "kill", node = "v2", excuses = ["v2"] })"});
  fabric.run_to(900ms);
  const auto silent_frames = [&] {
    return fabric.sum("a/receiver", "output_frames_total", {{"kind", "left_to_twin"}});
  };
  const double before = silent_frames();
  EXPECT_EQ(fabric.world.machine(id_of("a/receiver")).node()->worker(0).longest_holdoff(), 7ms);
  EXPECT_EQ(fabric.finish().repeats, 0);
  EXPECT_EQ(silent_frames(), before);
}

}  // namespace
}  // namespace framelock::sim
