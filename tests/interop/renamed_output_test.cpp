// An output that is renamed on air, as a device on its addresses sees it.
#include <set>

#include "interop/patch.h"
#include "rtp/out/egress.h"
#include "rtp/out/output.h"
#include "show/shows.h"
#include "support/command.h"

namespace framelock::interop {
namespace {

/// The picture, a sound level and the data, by what follows the output's name in theirs.
const std::array<std::pair<Essence, std::string>, 3> kLevels{
    {{Essence::kPicture, ""}, {Essence::kSound, "/sound1"}, {Essence::kData, "/data"}}};

class LiveRenamedOutput : public testing::Test {
 protected:
  ShowPtr show(const std::string& name) const {
    return parse_show(fmt::format(R"(name = "s"
      video.fps = 10
      {}{}camera = {{ name = "a", rtp = "10.1.1.1:5004", format = "jpeg 64x64" }}
      [[production]]
      name = "world"
      [[production.output]]
      name = "{}"
      id = "out1"
      format = "jpeg 64x64"
      rtp.to = "{}"
      sound = {{ format = "L24/48000/2", rtp.to = "{}" }}
      data.rtp.to = "{}")",
                                  hub_text("hub", 1), venue_text(1, 0), name, to_[0].to_string(),
                                  to_[1].to_string(), to_[2].to_string()),
                      patch_.folder / "show.toml");
  }

  /// Plays frames until every level has sent a packet, and each must bear the SSRC of the first name.
  void expect_first_ssrcs(rtp::Egress& egress) {
    std::array<std::set<std::uint32_t>, 3> seen;
    const auto listen = [&](std::size_t level) {
      devices_.at(level).receive(space_, [&](const Batch& batch, Duration /*age*/) {
        seen.at(level).insert(rtp::Packet::parse(batch.bytes.first(batch.packet_bytes)).value().ssrc);
      });
      return !seen.at(level).empty();
    };
    EXPECT_TRUE(eventually([&] {
      ++frame_;
      for (const auto& [essence, part] : kLevels)
        egress.hand_on({id_of("world/out1"), frame_, true, {}, real_platform().now(), essence});
      std::this_thread::sleep_for(100ms);
      return std::ranges::count_if(std::array{0, 1, 2}, listen) == 3;
    }));
    for (std::size_t level = 0; level < kLevels.size(); ++level) {
      const Id hash = id_of("world/out1" + kLevels.at(level).second + "/0");
      EXPECT_THAT(seen.at(level), testing::ElementsAre(static_cast<std::uint32_t>(hash)));
    }
  }

  /// Whether each level, under that name, has sent packets since it was made.
  static bool has_sent(const rtp::Egress& egress, const std::string& output) {
    Status status;
    egress.report(status);
    return std::ranges::all_of(kLevels, [&](const auto& level) {
      return std::ranges::any_of(status.metrics, [&](const Metric& metric) {
        return metric.name == "rtp_out_packets_total" && metric.value > 0 &&
               metric.labels.at("output") == output + level.second;
      });
    });
  }

  Patch patch_;
  std::array<Address, 3> to_{patch_.port(), patch_.port(), patch_.port()};
  std::array<UdpSocket, 3> devices_{UdpSocket(to_[0]), UdpSocket(to_[1]), UdpSocket(to_[2])};
  ReceiveSpace space_;
  FrameNumber frame_ = 0;
};

TEST_F(LiveRenamedOutput, KeepsItsStreamsAndReportsThemUnderTheNewName) {
  rtp::Egress egress({show("out1"), id_of("hub/receiver")});
  expect_first_ssrcs(egress);
  egress.reload(show("main"));
  // Streams that had been made anew would have dropped what they held, and would count from nothing.
  EXPECT_TRUE(eventually([&] { return has_sent(egress, "world/main"); }, 20s));
  EXPECT_TRUE(exists(patch_.folder / "sdp/hub/receiver/world/main.sdp"));
}

TEST_F(LiveRenamedOutput, HasTheSameSsrcsAtAReceiverThatStartsLater) {
  rtp::Egress egress({show("main"), id_of("hub/receiver")});
  expect_first_ssrcs(egress);
}

}  // namespace
}  // namespace framelock::interop
