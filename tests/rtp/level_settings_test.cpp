// The show file's keys for sound and data at the edge, and the SDP files that follow from them.
#include <gmock/gmock.h>
#include <netinet/in.h>

#include <set>

#include "rtp/formats/sdp.h"
#include "rtp/sockets.h"
#include "show/shows.h"

namespace framelock::rtp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string show_text() {
  return R"(name = "cup"
[[venue]]
name = "v1"
address = "10.1.1.1:7000"
[[venue.camera]]
name = "main"
rtp = "239.1.1.1:5004"
format = "jpeg 640x360"
interface = "media"
sender = "10.1.1.9"
timing = "arrival"
offset_ms = 45
sound = { rtp = "239.1.2.1:5004", format = "L24/48000/8" }
data = { rtp = "239.1.3.1:5004" }
[[venue.sound]]
name = "dolby"
rtp = "239.1.4.1:5004"
format = "AM824/48000/2"
[[hub]]
name = "london"
router = [{ address = "10.2.1.1:7000" }, { address = "10.2.1.2:7000" }, { address = "10.2.1.3:7000" }]
receiver = { address = "10.2.2.1:7000" }
[[production]]
name = "world"
[[production.output]]
name = "main"
format = "jpeg 640x360"
rtp = [{ to = "239.2.1.1:5004" }, { to = "239.2.1.2:5004" }, { to = "127.0.0.1:6000", sdp = "both.sdp" }]
data = { rtp = { to = "239.2.3.1:5004" } }
[[production.output.sound]]
format = "L24/48000/8"
rtp = [{ to = "239.2.2.1:5004", channel_order = ["51", "ST"] },
       { to = "127.0.0.1:6002", sdp = "both.sdp", packet_us = 125 }]
[[production.output.sound]]
format = "AM824/48000/2"
initial = "v1/dolby"
rtp = { to = "239.2.4.1:5004" }
)";
}

std::string sdp_of(const std::string& file, const std::string& text = show_text()) {
  const ShowPtr show = parse_show(text, "/shows/show.toml");
  const framelock::Output& output = show->outputs.at(id_of("world/main"));
  const Origin origin{{.ip = {10, 9, 8, 7}}};
  return describe(*show, output, output.deliveries[0], "/shows/" + file, std::array{origin, origin});
}

TEST(LevelSettings, ACamerasSoundAndDataAreOnItsNetworkAndItsClock) {
  const ShowPtr show = parse_show(show_text());
  const Camera& camera = show->cameras.at(id_of("v1/main"));
  for (const RtpInput& input : {show->sounds.at(camera.sound).rtp.value(), camera.data.value().rtp}) {
    EXPECT_EQ(input.interface, "media");
    EXPECT_EQ(input.timing, Timing::kArrival);
    EXPECT_EQ(input.offset, 45ms);
    EXPECT_EQ(input.sender, std::nullopt);
  }
  const ShowPtr locked = parse_show(replaced(show_text(), "sound = {", R"(sound = { timing = "st2110",)"));
  EXPECT_EQ(locked->sounds.at(camera.sound).rtp->offset, 0s);
}

TEST(LevelSettings, EachDestinationHasAnSdpFileUnlessItNamesOne) {
  const ShowPtr show = parse_show(show_text(), "/shows/show.toml");
  std::vector<std::string> files;
  for (const RtpOutput& stream : show->outputs.at(id_of("world/main")).deliveries[0].rtp)
    files.push_back(stream.sdp.lexically_relative("/shows/sdp/london/receiver/world"));
  EXPECT_THAT(files, ElementsAre("main.sdp", "main.2.sdp", "../../../../both.sdp", "main/sound1.sdp",
                                 "../../../../both.sdp", "main/sound2.sdp", "main/data.sdp"));
}

TEST(LevelSettings, MistakesAreNamed) {
  const std::vector<std::array<std::string, 3>> mistakes{
      {"name = \"dolby\"", "name = \"dolby\"\ntiming = \"ntp-64\"", "AM824 cannot be resampled"},
      {"name = \"dolby\"", "name = \"dolby\"\ntiming = \"arrival\"", "offset_ms"},
      {"sound = {", "sound = { media_clock_offset = 1,", "is for a source that follows PTP"},
      {"239.1.2.1", "239.1.3.1", "is already named at"},
      {R"(["51", "ST"])", R"("51")", "has 6 channels, but the level has 8"},
      {R"(["51", "ST"])", R"("7.1")", "must be M, DM, ST"},
      {"packet_us = 125", "packet_us = 250", "must be 1000 or 125"},
      {"AM824/48000/2\"\ninitial = \"v1/dolby\"", "AM824/48000/64\"", "more than the 1440 bytes"},
      {"packet_us = 125", R"(stamp = "playout")", "must be the same for all streams that share"},
      {"127.0.0.1:6002", "127.0.0.1:6003", "need even ports"},
      {"239.2.3.1:5004", "127.0.0.1:6001", "already sends the RTCP of world/main"},
      {"\"239.2.4.1:5004\"", R"(["239.2.4.1:5004", "239.2.4.2:5004"])", "make `rtp` a list of tables"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT(refusal([&] { parse_show(replaced(show_text(), mistake[0], mistake[1])); }),
                testing::AllOf(HasSubstr("show.toml:"), HasSubstr(mistake[2])));
  }
}

TEST(Sdp, DescribesSoundAndData) {
  const std::string folder = "sdp/london/receiver/world/main/";
  const std::string text = replaced(show_text(), "channel_order", R"(stamp = "playout", channel_order)");
  EXPECT_THAT(
      sdp_of(folder + "sound1.sdp", text),
      testing::EndsWith("t=0 0\r\nm=audio 5004 RTP/AVP 97\r\ni=world/main/sound1\r\nc=IN IP4 239.2.2.1/16\r\n"
                        "a=source-filter: incl IN IP4 239.2.2.1 10.9.8.7\r\na=rtpmap:97 L24/48000/8\r\n"
                        "a=fmtp:97 channel-order=SMPTE2110.(51,ST); TSMODE=NEW; TSDELAY=1000\r\na=ptime:1\r\n"
                        "a=ts-refclk:localmac=00-00-00-00-00-00\r\na=mediaclk:direct=0\r\n"));
  EXPECT_THAT(sdp_of(folder + "sound2.sdp"),
              HasSubstr("AM824/48000/2\r\na=fmtp:97 channel-order=SMPTE2110.(U02)"));
  EXPECT_THAT(sdp_of(folder + "data.sdp"), HasSubstr("a=rtpmap:100 smpte291/90000\r\n"));
  EXPECT_THAT(sdp_of("both.sdp"),
              testing::MatchesRegex(".*m=video 6000 .*m=audio 6002 .*U08.*a=ptime:0.125\r\n.*"));
}

TEST(LevelSettings, PacketsAreMarkedAf41UnlessTheDestinationSaysOtherwise) {
  const ShowPtr show = parse_show(replaced(show_text(), "packet_us = 125", "dscp = 46"));
  std::vector<int> marks;
  for (const RtpOutput& stream : show->outputs.at(id_of("world/main")).deliveries[0].rtp) {
    const UdpSocket socket = open_output(stream, *Address::parse_ip("127.0.0.1"));
    int service = 0;
    socklen_t size = sizeof service;
    ASSERT_EQ(getsockopt(socket.fd(), SOL_IP, IP_TOS, &service, &size), 0);
    marks.push_back(service >> 2);
  }
  EXPECT_THAT(marks, ElementsAre(34, 34, 34, 34, 46, 34, 34));
}

TEST(Sdp, SaysHowOldTheStampsOfCaptureAre) {
  const ShowPtr show = parse_show(show_text());
  const Duration age =
      show->productions.at(id_of("world")).delay + show->outputs.at(id_of("world/main")).deliveries[0].window;
  const auto stamps = [](Duration delay) {
    return "TSMODE=SAMP; TSDELAY=" + std::to_string(delay / 1us) + "\r";
  };
  EXPECT_THAT(sdp_of("both.sdp"), testing::AllOf(HasSubstr(stamps(age)), HasSubstr(stamps(age + 125us))));
}

TEST(Sdp, EachFileOfAnOutputIsASessionOfItsOwn) {
  std::set<std::string> origins;
  for (const std::string file : {".sdp", ".2.sdp", "/sound1.sdp", "/sound2.sdp", "/data.sdp"}) {
    const std::string sdp = sdp_of("sdp/london/receiver/world/main" + file);
    EXPECT_TRUE(origins.insert(sdp.substr(0, sdp.find("\r\ns="))).second) << sdp;
  }
}

TEST(Sdp, HasThePacketTimeOfSt2110Part31ForAm824) {
  const std::string text =
      replaced(show_text(), R"("239.2.4.1:5004")", R"("239.2.4.1:5004", packet_us = 125)");
  EXPECT_THAT(sdp_of("sdp/london/receiver/world/main/sound2.sdp", text), HasSubstr("a=ptime:0.12\r\n"));
}

}  // namespace
}  // namespace framelock::rtp
