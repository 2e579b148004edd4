// Several destinations of one output, as devices on their addresses see them.
#include "interop/patch.h"
#include "rtp/egress.h"
#include "rtp/streams.h"
#include "show/setting.h"
#include "show/shows.h"

namespace framelock::interop {
namespace {

class LiveDestinations : public testing::Test {
 protected:
  ShowPtr show(const std::string& entries) const {
    return parse_show(fmt::format(R"(name = "s"
      video.fps = 10
      {}{}camera = {{ name = "a", rtp = "10.1.1.1:5004", format = "jpeg 640x360" }}
      [[production]]
      name = "world"
      [[production.output]]
      name = "out1"
      format = "jpeg 640x360"
      rtp = [{}])",
                                  hub_text("hub", 1), venue_text(1, 0), entries),
                      patch_.folder / "show.toml");
  }

  /// Plays a frame, and notes the sequence number of each frame's last packet.
  void play(rtp::Egress& egress, const Buffer& picture) {
    const auto grain = std::make_shared<Grain>(
        Grain{.bytes = picture.size(), .symbol_bytes = picture.size(), .symbols = {picture.data()}});
    egress.hand_on({id_of("world/out1"), ++frame_, false, {grain}, real_platform().now()});
    std::this_thread::sleep_for(100ms);
    for (std::size_t device = 0; device < devices_.size(); ++device) {
      const auto note = [&](const Batch& batch, Duration /*age*/) {
        batch.for_each_packet([&](Bytes bytes) {
          const rtp::Packet packet = rtp::Packet::parse(bytes).value();
          if (packet.marker) ends_.at(device)[packet.timestamp] = packet.sequence;
        });
      };
      while (devices_.at(device).receive(space_, note) > 0) continue;
    }
  }

  Patch patch_;
  std::array<Address, 2> to_{patch_.port(), patch_.port()};
  std::array<UdpSocket, 2> devices_{UdpSocket(to_[0]), UdpSocket(to_[1])};
  std::array<std::map<std::uint32_t, std::uint16_t>, 2> ends_;  ///< By timestamp.
  ReceiveSpace space_;
  FrameNumber frame_ = 0;
};

TEST_F(LiveDestinations, OneThatIsAddedOnAirHasTheSequenceNumbersOfTheRest) {
  const Buffer small = rtp::noise_picture(rtp::kJpeg, 1, 3000);
  const Buffer large = rtp::noise_picture(rtp::kJpeg, 2, 9000);
  const auto entry = [&](std::size_t device) {
    return fmt::format(R"({{ to = "{}" }},)", to_.at(device).to_string());
  };
  rtp::Egress egress({show(entry(0)), id_of("hub/receiver")});
  ASSERT_TRUE(eventually([&] {
    play(egress, small);
    return !ends_[0].empty();
  }));
  egress.reload(show(entry(0) + entry(1)));
  ASSERT_TRUE(eventually([&] {
    play(egress, large);
    return !ends_[1].empty() && ends_[0].contains(ends_[1].rbegin()->first);
  }));
  const auto [timestamp, sequence] = *ends_[1].rbegin();
  EXPECT_EQ(ends_[0].at(timestamp), sequence);
}

TEST_F(LiveDestinations, TwoSourcesOfOneGroupAreTwoStreams) {
  const auto entry = [](int host) {
    return fmt::format(
        R"({{ to = "232.1.1.1:5004", interface = "lo", from = "127.0.0.{0}", sdp = "{0}.sdp" }},)", host);
  };
  const rtp::Egress egress({show(entry(1) + entry(2)), id_of("hub/receiver")});
  for (const std::string host : {"1", "2"}) {
    const std::filesystem::path file = patch_.folder / (host + ".sdp");
    ASSERT_TRUE(eventually([&] { return exists(file); }));
    EXPECT_THAT(read_text_file(file), testing::HasSubstr("incl IN IP4 232.1.1.1 127.0.0." + host));
  }
}

}  // namespace
}  // namespace framelock::interop
