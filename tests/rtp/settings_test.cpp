#include <gmock/gmock.h>

#include "rtp/formats/sdp.h"
#include "show/shows.h"

namespace framelock::rtp {
namespace {

using testing::HasSubstr;

std::string show_text() {
  return "name = \"real\"\n" + hub_text("london", 1) + venue_text(1, 1) + R"(
format = "jpeg-xs 1920x1080 4:2:2 10-bit"
[[venue.camera]]
name = "main"
rtp = "239.1.1.1:5004"
interface = "media"
proxy = { rtp = "239.1.1.1:5006", format = "h264 640x360", timing = "arrival", offset_ms = 60 }
[[venue.camera]]
name = "beauty"
rtp = "10.1.1.1:5004"
format = "raw 1280x720 4:2:2 8-bit"
[[production]]
name = "world"
[[production.output]]
name = "split"
layers = 2
format = "jpeg-xs 1920x1080 4:2:2 10-bit"
rtp = { to = ["239.2.0.1:5004", "239.2.0.2:5004"] }
)";
}

TEST(RtpSettings, DefaultsFollowTheVenueTheCameraAndTheFormat) {
  const ShowPtr show = parse_show(show_text(), "/shows/show.toml");
  const auto& source = std::get<RtpSource>(show->cameras.at(id_of("v1/main")).source);
  EXPECT_EQ(std::get<VideoFormat>(source.picture.format).to_string(), "jpeg-xs 1920x1080 4:2:2 10-bit");
  EXPECT_EQ(source.picture.timing, Timing::kSt2110);
  EXPECT_EQ(source.proxy->interface, "media");
  EXPECT_EQ(source.proxy->offset, 60ms);
  EXPECT_NEAR(show->cameras.at(id_of("v1/beauty")).mbps, 737.28, 0.01);
  const framelock::Output& output = show->outputs.at(id_of("world/split"));
  EXPECT_THAT(names(*show, output.initial), testing::ElementsAre("v1/main", "v1/main"));
  EXPECT_EQ(output.deliveries[0].rtp.at(0).sdp, "/shows/sdp/london/receiver/world/split.sdp");
}

TEST(RtpSettings, AnOutputRefusesCamerasOfOtherFormats) {
  const ShowPtr show = parse_show(show_text());
  const auto conflict = [&](const char* camera) {
    return format_conflict(show->outputs.at(id_of("world/split")), show->cameras.at(id_of(camera)));
  };
  EXPECT_EQ(conflict("v1/main"), std::nullopt);
  EXPECT_EQ(conflict("v1/beauty"),
            "world/split is jpeg-xs 1920x1080 4:2:2 10-bit, but v1/beauty is raw 1280x720 4:2:2 8-bit");
  EXPECT_THAT(conflict("v1/cam1"), testing::Optional(HasSubstr("a test signal")));
}

TEST(RtpSettings, CamerasShareAGroupOnlyIfEachHasItsOwnSender) {
  const auto with_senders = [](const std::string& main, const std::string& beauty) {
    return parse_show(replaced(replaced(show_text(), "interface = \"media\"", main),
                               "rtp = \"10.1.1.1:5004\"", "rtp = \"239.1.1.1:5004\"\n" + beauty));
  };
  const std::string one = "sender = \"10.0.0.1:4000\"";
  const ShowPtr show = with_senders(one, "sender = \"10.0.0.2\"");
  const auto& source = std::get<RtpSource>(show->cameras.at(id_of("v1/main")).source);
  EXPECT_EQ(source.picture.sender, Address::parse("10.0.0.1:4000"));
  EXPECT_EQ(source.proxy->sender, Address::parse_ip("10.0.0.1"));
  for (const auto& senders : {std::array<std::string, 2>{one, one}, {one, ""}, {"", one}})
    EXPECT_THAT(refusal([&] { with_senders(senders[0], senders[1]); }), HasSubstr("is already named at"));
}

TEST(RtpSettings, MistakesAreNamed) {
  const std::vector<std::array<std::string, 3>> mistakes{
      {"raw 1280x720 4:2:2 8-bit", "h264 1280x720", "long-GOP"},
      {"raw 1280x720 4:2:2 8-bit", "hevc 1280x720", "expected a format such as"},
      {"raw 1280x720 4:2:2 8-bit", "raw 1280x720", "a sampling and a depth"},
      {"raw 1280x720 4:2:2 8-bit", "raw 3840x2160 4:2:2 10-bit", "the limit is"},
      {"4:2:2 8-bit", "4:2:2 8-bit hdr", "bt709, bt2020, bt2100-hlg"},
      {"h264 640x360", "jpeg 640x360 bt709", "a size and nothing more"},
      {"10-bit\"\nrtp = { to", "10-bit bt2100-hlg\"\nrtp = { to", "no camera of world is"},
      {"rtp = { to", "rtp = { ptp = \"yes\", to", "a grandmaster and its domain"},
      {"rtp = { to", "rtp = { ptp = \"traceable\", to", "only if it has clock"},
      {"h264 640x360", "jpeg-xs 640x360 4:2:2 8-bit", "a proxy stream must be"},
      {", offset_ms = 60", "", "offset_ms"},
      {"10.1.1.1:5004", "239.1.1.1:5004", "is already named at"},
      {"interface = \"media\"", "sender = \"::1\"", "of the same kind"},
      {", \"239.2.0.2:5004\"", "", "an address for each layer"},
      {"layers = 2", "layers = 2\ninitial = [\"v1/main\", \"v1/beauty\"]", "but v1/beauty is raw"},
      {"layers = 2\nformat = \"jpeg-xs 1920", "layers = 2\nformat = \"jpeg-xs 1280", "no camera of world is"},
      {"rtp = { to", "rtp = { receiver = \"london/r1\", to", "is not delivered to it"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT(refusal([&] { parse_show(replaced(show_text(), mistake[0], mistake[1])); }),
                testing::AllOf(HasSubstr("show.toml:"), HasSubstr(mistake[2])));
  }
}

std::string sdp_of(const std::string& text) {
  const ShowPtr show = parse_show(text);
  const framelock::Output& output = show->outputs.at(id_of("world/split"));
  const Origin origin{{.ip = {10, 9, 8, 7}}, {0x02, 0xab, 0, 0, 0, 0x0c}};
  return describe(*show, output, output.deliveries[0], output.deliveries[0].rtp[0].sdp,
                  std::array{origin, origin});
}

TEST(Sdp, ClaimsOnlyTheClockThatItIsToldOf) {
  const std::string on_host = replaced(show_text(), "receiver = {", "receiver = { clock = \"host\",");
  EXPECT_THAT(sdp_of(on_host), HasSubstr("a=ts-refclk:localmac=02-AB-00-00-00-0C\r\n"));
  EXPECT_THAT(sdp_of(replaced(on_host, "rtp = { to", "rtp = { ptp = \"traceable\", to")),
              HasSubstr("a=ts-refclk:ptp=IEEE1588-2008:traceable\r\n"));
}

TEST(Sdp, StatesTheColourTheMarkAndWhenRawVideoMayBeRead) {
  std::string text =
      replaced(show_text(), "raw 1280x720 4:2:2 8-bit", "raw 1280x720 4:2:2 10-bit bt2100-hlg");
  text = replaced(text, "jpeg-xs 1920x1080 4:2:2 10-bit\"\nrtp = { to",
                  "raw 1280x720 4:2:2 10-bit bt2100-hlg\"\nrtp = { mark_repeats = false, to");
  const std::string sdp =
      sdp_of(replaced(text, "name = \"world\"", "name = \"world\"\ndelay_ms = 200\nwindow_ms = 25"));
  EXPECT_THAT(
      sdp,
      HasSubstr("colorimetry=BT2100; TCS=HLG; RANGE=NARROW; PM=2110GPM; SSN=ST2110-20:2017; TROFF=7500;"));
  EXPECT_THAT(sdp, testing::Not(HasSubstr("a=extmap")));
}

TEST(Sdp, HasTheSenderTypeAndMediaClockThatSt2110Requires) {
  EXPECT_THAT(sdp_of(show_text()),
              testing::AllOf(HasSubstr("; SSN=ST2110-22:2019; TP=2110TPW; TSMODE=SAMP; TSDELAY="),
                             HasSubstr("a=mediaclk:direct=0\r\n")));
}

TEST(Sdp, DescribesEachLayerAsRfc9134Has) {
  const std::string sdp = sdp_of(show_text());
  EXPECT_THAT(sdp, testing::Not(HasSubstr("a=framerate")));
  EXPECT_THAT(sdp, testing::StartsWith("v=0\r\no=- "));
  EXPECT_THAT(sdp,
              HasSubstr("m=video 5004 RTP/AVP 96\r\ni=layer 2\r\nc=IN IP4 239.2.0.2/16\r\nb=AS:318000\r\n"
                        "a=source-filter: incl IN IP4 239.2.0.2 10.9.8.7\r\n"
                        "a=rtpmap:96 jxsv/90000\r\na=fmtp:96 sampling=YCbCr-4:2:2; width=1920; height=1080; "
                        "exactframerate=50; depth=10; colorimetry=BT709; TCS=SDR; packetmode=0;"));
}

}  // namespace
}  // namespace framelock::rtp
