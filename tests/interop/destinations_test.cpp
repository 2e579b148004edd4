// Several destinations of one output, as devices on their addresses see them.
#include <fcntl.h>
#include <sys/stat.h>

#include "interop/patch.h"
#include "rtp/out/egress.h"
#include "rtp/streams.h"
#include "show/packet_settings.h"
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

  ShowPtr data_show(const std::string& entries, bool has_twin) const {
    return parse_show(
        fmt::format(R"(name = "s"
      video.fps = 10
      {}{}camera = {{ name = "a", rtp = "10.1.1.1:5004", format = "jpeg 640x360" }}
      [[hub]]
      name = "far"
      receiver = [{{ address = "10.2.2.1:7000" }}, {}]
      [[production]]
      name = "world"
      deliver = "far"
      [[production.output]]
      name = "out1"
      data.rtp = [{}])",
                    hub_text("hub", 1), venue_text(1, 0),
                    has_twin ? R"({ address = "10.2.2.2:7000", twin_of = "receiver" })" : "", entries),
        patch_.folder / "show.toml");
  }

  /// Plays until both devices have a frame. Returns whether they have the same number for it.
  bool end_alike(const std::function<void()>& play_one) {
    ends_ = {};
    return eventually([&] {
             play_one();
             return !ends_[1].empty() && ends_[0].contains(ends_[1].rbegin()->first);
           }) &&
           ends_[0].at(ends_[1].rbegin()->first) == ends_[1].rbegin()->second;
  }

  /// Plays a frame, and notes the sequence number of each frame's last packet.
  void play(rtp::Egress& egress, const Buffer& picture) { play({&egress}, picture, Essence::kPicture); }
  void play(const std::vector<rtp::Egress*>& receivers, const Buffer& picture, Essence essence) {
    const auto grain = std::make_shared<Grain>(
        Grain{.bytes = picture.size(), .symbol_bytes = picture.size(), .symbols = {picture.data()}});
    ++frame_;
    for (rtp::Egress* const egress : receivers)
      egress->hand_on({id_of("world/out1"),
                       frame_,
                       false,
                       {grain},
                       real_platform().now(),
                       essence,
                       0,
                       {},
                       {},
                       settings_});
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
  std::uint32_t settings_ = 0;  ///< That each frame names.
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

TEST_F(LiveDestinations, ANewStampBeginsWithTheFirstFrameThatNamesIt) {
  const Buffer picture = rtp::noise_picture(rtp::kJpeg, 1, 3000);
  const auto stamped = [&](std::string_view stamp) {
    return show(fmt::format(R"({{ to = "{0}", stamp = "{2}" }}, {{ to = "{1}", stamp = "{2}" }})",
                            to_[0].to_string(), to_[1].to_string(), stamp));
  };
  const auto is_of_capture = [](const auto& end) { return end.first % 9000 == 0; };
  rtp::Egress egress({stamped("capture"), id_of("hub/receiver")});
  const auto play_some = [&](std::string_view named) {
    settings_ = packet_settings_of(*stamped(named), id_of("world/out1"));
    ends_ = {};
    return eventually([&] {
      play(egress, picture);
      return ends_[0].size() > 2 && ends_[1].size() > 2;
    });
  };
  ASSERT_TRUE(play_some("capture"));
  egress.reload(stamped("playout"));
  ASSERT_TRUE(play_some("capture"));
  for (const auto& ends : ends_) EXPECT_TRUE(std::ranges::all_of(ends, is_of_capture));
  ASSERT_TRUE(play_some("playout"));
  for (const auto& ends : ends_) EXPECT_FALSE(is_of_capture(*ends.rbegin()));
}

TEST_F(LiveDestinations, DataHasTheSequenceNumbersOfATwinThatIsAddedOnAir) {
  const Buffer nothing(8);
  rtp::Egress first(
      {data_show(fmt::format(R"({{ to = "{}" }})", to_[0].to_string()), false), id_of("far/receiver")});
  ASSERT_TRUE(eventually([&] {
    play({&first}, nothing, Essence::kData);
    return !ends_[0].empty();
  }));
  const ShowPtr paired = data_show(
      fmt::format(R"({{ to = "{}", twin.to = "{}" }})", to_[0].to_string(), to_[1].to_string()), true);
  first.reload(paired);
  rtp::Egress second({paired, id_of("far/receiver2")});
  EXPECT_TRUE(end_alike([&] { play({&first, &second}, nothing, Essence::kData); }));
}

TEST_F(LiveDestinations, DataThatIsAddedOnAirHasTheSequenceNumbersOfTheRest) {
  const Buffer two_payloads(16);
  const std::string one = fmt::format(R"({{ to = "{}" }},)", to_[0].to_string());
  rtp::Egress egress({data_show(one, false), id_of("far/receiver")});
  const auto play_one = [&] { play({&egress}, two_payloads, Essence::kData); };
  ASSERT_TRUE(eventually([&] {
    play_one();
    return !ends_[0].empty();
  }));
  egress.reload(data_show(one + fmt::format(R"({{ to = "{}" }})", to_[1].to_string()), false));
  EXPECT_TRUE(end_alike(play_one));
}

TEST_F(LiveDestinations, NoPictureWaitsForAnSdpFile) {
  const Id receiver = id_of("hub/receiver");
  // The file is first written under this name, and to open a pipe hangs until it has a reader.
  const std::string draft = patch_.folder / fmt::format("out.sdp.{}", static_cast<std::uint32_t>(receiver));
  ASSERT_EQ(mkfifo(draft.c_str(), 0600), 0);
  Descriptor reader;
  rtp::Egress egress(
      {show(fmt::format(R"({{ to = "{}", sdp = "out.sdp" }})", to_[0].to_string())), receiver});
  const auto has_alarm = [&] {
    Status status;
    egress.report(status);
    return std::ranges::count(status.alarms, "rtp_out_setup", &Alarm::kind) > 0;
  };
  const Buffer picture = rtp::noise_picture(rtp::kJpeg, 1, 3000);
  EXPECT_TRUE(eventually([&] {
    play(egress, picture);
    return !ends_[0].empty() && has_alarm();
  }));
  reader = Descriptor(open(draft.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  EXPECT_TRUE(eventually([&] { return exists(patch_.folder / "out.sdp") && !has_alarm(); }));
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
