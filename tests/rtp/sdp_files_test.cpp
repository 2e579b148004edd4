// A receiver's SDP files while a new show file changes how an output's flows are sent.
#include <gmock/gmock.h>

#include "rtp/egress.h"
#include "rtp/streams.h"
#include "show/packet_settings.h"
#include "show/shows.h"
#include "support/command.h"

namespace framelock::rtp {
namespace {

using testing::HasSubstr;
using testing::Not;

const Id kOutput = id_of("world/out1");
/// It is unlike the first destination, so the picture's packet settings change with it.
constexpr const char* kMonitor = R"(, { to = "127.0.0.1:14", sdp = "monitor.sdp", mark_repeats = false })";

class SdpFiles : public testing::Test {
 protected:
  ShowPtr show_with(const char* more_destinations) const {
    return parse_show(fmt::format(R"(name = "s"
      video.fps = 10
      {}{}camera = {{ name = "a", rtp = "10.1.1.1:5004", format = "jpeg 640x360" }}
      [[production]]
      name = "world"
      [[production.output]]
      name = "out1"
      format = "jpeg 640x360"
      rtp = [{{ to = "127.0.0.1:10", sdp = "picture.sdp" }}{}]
      sound = {{ format = "L24/48000/2", rtp = {{ to = "127.0.0.1:12", sdp = "sound.sdp" }} }})",
                                  hub_text("hub", 1), venue_text(1, 0), more_destinations),
                      folder / "show.toml");
  }

  /// Hands on pictures by that show's settings, until the file exists and has that medium.
  bool play_until(const Show& show, const char* file, const char* medium) {
    return eventually([&] {
      egress->hand_on({.output = kOutput,
                       .frame = ++frame,
                       .layers = {picture},
                       .due = real_platform().now(),
                       .settings = packet_settings_of(show, kOutput)});
      return std::filesystem::exists(folder / file) && sdp(file).find(medium) != std::string::npos;
    });
  }

  /// Returns once the sending thread has had time to act on the last frames and the show.
  void play_for_a_while(const Show& show) {
    for (int count = 0; count < 10; ++count) {
      EXPECT_TRUE(play_until(show, "picture.sdp", "m=video 10 "));
      std::this_thread::sleep_for(20ms);
    }
  }

  void start(const ShowPtr& show) {
    egress.emplace(rtp::Setup{show, id_of("hub/receiver")});
    play_for_a_while(*show);
  }

  std::string sdp(const char* file) const { return read_text_file(folder / file); }

  const Scratch folder;
  const GrainPtr picture = grain_of(noise_picture(kJpeg, 1, 1000));
  FrameNumber frame = 0;
  std::optional<Egress> egress;
};

TEST_F(SdpFiles, KeepTheirOwnStreamsWhileADestinationIsAdded) {
  const ShowPtr before = show_with("");
  const ShowPtr after = show_with(kMonitor);
  start(before);
  egress->reload(after);
  play_for_a_while(*before);
  EXPECT_TRUE(play_until(*after, "monitor.sdp", "m=video 14 "));
  EXPECT_THAT(sdp("sound.sdp"), testing::AllOf(HasSubstr("m=audio 12 "), Not(HasSubstr("m=video"))));
}

TEST_F(SdpFiles, KeepTheirOwnStreamsWhileADestinationIsRemoved) {
  const ShowPtr before = show_with(kMonitor);
  const ShowPtr after = show_with("");
  start(before);
  egress->reload(after);
  play_for_a_while(*before);
  play_for_a_while(*after);
  EXPECT_TRUE(play_until(*after, "sound.sdp", "m=audio 12 "));
  EXPECT_THAT(sdp("sound.sdp"), Not(HasSubstr("m=video")));
}

}  // namespace
}  // namespace framelock::rtp
