// A receiver in another hub is sent each frame early and thin, and plays it once a replica has vouched for
// it.
#include "media/packet_run.h"
#include "sim/show/play.h"
#include "studio.h"

namespace framelock::sim {
namespace {

drill::Drill far_receiver(std::string_view events = "", int cuts_a_minute = 0, double loss = 0) {
  spdlog::set_level(spdlog::level::off);
  return drill::parse_drill(fmt::format(R"(
      duration_s = 5
      video = {{ mbps = 5 }}
      venue = [{{ name = "v1", cameras = 3 }}]
      hub = [{{ name = "a" }}, {{ name = "b", routers = 0 }}]
      network = {{ paths = 2, delay_ms = 10, jitter_ms = 1, loss = {} }}
      operators = {{ count = 1, per_minute = {} }}
      production = [{{ name = "home", outputs = 1, delay_ms = 600, carry = "all", deliver = ["b"] }}]
      event = [{}])",
                                        loss, cuts_a_minute, events));
}

TEST(EarlyCopies, AnOutputCrossesInUnderTwiceItsBytes) {
  const Outcome outcome = play(far_receiver());
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_LT(static_cast<double>(outcome.hub_bytes), bytes_in(10, 5s));
}

TEST(EarlyCopies, CutsAreExactAndAnyOneFaultCostsNoFrame) {
  for (const std::string_view fault :
       {R"(do = "kill", node = "a/r1")", R"(do = "kill", node = "a/r2")", R"(do = "kill", node = "a/r3")",
        R"(do = "cut", between = ["a", "b"], paths = [1])",
        R"(do = "loss", between = ["a", "b"], loss = 0.04)"}) {
    const Outcome outcome =
        play(far_receiver(fmt::format("{{ at_s = 2, for_s = 1, {} }}", fault), 120, 0.005));
    EXPECT_TRUE(outcome.passed()) << fault << outcome.to_string();
    EXPECT_EQ(outcome.verdict.excused_repeats, 0) << fault;
  }
}

/// So few packets come that the late ones could pass for a queue at the receiver's port.
TEST(EarlyCopies, JitterOnOnePathShedsNoFrame) {
  for (int seed = 1; seed <= 6; ++seed) {
    drill::Drill drill =
        far_receiver(R"({ at_s = 2, for_s = 2, do = "jitter", site = "b", paths = [2], extra_ms = 80 })");
    drill.seed = seed;
    EXPECT_EQ(play(drill).verdict.repeats, 0) << seed;
  }
}

TEST(EarlyCopies, NoneIsPlayedUnlessAReplicaVouchesForIt) {
  Studio studio(far_receiver());
  studio.world.run_for(1s);
  int early_packets = 0;
  int vouches = 0;
  studio.world.tap = [&](const Machine& sender, const Address&, const Batch& batch) {
    const auto packet = Packet::parse(batch.bytes);
    if (!packet || packet->header.sender != sender.config().id || batch.path == kLan) return true;
    const PacketHeader& header = packet->header;
    const bool is_early = header.kind == PacketKind::kOutput && is_leased(header.version);
    early_packets += is_early ? 1 : 0;
    vouches += header.kind == PacketKind::kVouch ? 1 : 0;
    return is_early || header.kind == PacketKind::kSource;
  };
  const FrameNumber first = studio.leaving_in(100ms);
  studio.world.run_for(1s);
  EXPECT_GT(early_packets, 40);
  EXPECT_GT(vouches, 40);
  const auto& rows = studio.record.streams.at({kOutput, id_of("b/receiver")}).rows;
  ASSERT_GT(rows.back().frame, first + 30);
  for (const drill::Row& row : rows) EXPECT_FALSE(row.picture && row.frame >= first) << row.frame;
}

}  // namespace
}  // namespace framelock::sim
