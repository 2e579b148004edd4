// What a hand-off makes of an SDP file, and of the machine's ffmpeg.
#include "hand_off/streams.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "hand_off/ffmpeg_command.h"
#include "hand_off/tr07.h"
#include "show/input_error.h"

namespace framelock::hand_off {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

const std::string kDebiansCodecs =
    " DEV.LS h264  H.264 (encoders: libx264 libx264rgb )\n DEAIL. opus  Opus (encoders: opus libopus )\n";

Address ip(std::string_view text) { return Address::parse_ip(text).value(); }

auto is_refused_for(const std::string& cause) { return testing::ThrowsMessage<InputError>(HasSubstr(cause)); }

std::string sound(std::string_view format, std::string_view to = "127.0.0.1", std::string_view more = "") {
  return fmt::format("m=audio 6106 RTP/AVP 97\r\nc=IN IP4 {}\r\na=rtpmap:97 {}\r\n{}", to, format, more);
}

Streams picture(std::string_view parameters, std::string_view encoding = "raw") {
  return read_streams(
      fmt::format("v=0\r\nm=video 6104 RTP/AVP 96\r\nc=IN IP4 127.0.0.1\r\na=rtpmap:96 {}/90000\r\n"
                  "a=fmtp:96 width=1920; height=1080; exactframerate=30000/1001; {}\r\n",
                  encoding, parameters),
      {});
}

std::vector<std::string> command_for(const std::string& sdp) {
  return ffmpeg_command(read_streams(sdp, {}), "1M", "far.ts");
}

TEST(HandOff, ItTakesEveryLegThatComesToItsMachine) {
  const std::string sdp = "v=0\r\na=group:DUP primary secondary\r\n" +
                          sound("L24/48000/2", "10.0.0.1", "a=mid:primary\r\n") +
                          sound("L24/48000/2", "10.0.0.2", "a=mid:secondary\r\n");
  for (const char* own : {"10.0.0.1", "10.0.0.2"}) {
    const Streams streams = read_streams(sdp, ip(own));
    ASSERT_EQ(streams.sounds.size(), 1U);
    EXPECT_THAT(streams.sounds[0].legs, ElementsAre(ip(own).plus(6106)));
  }
  EXPECT_EQ(read_streams(sdp, ip("0.0.0.0")).sounds.at(0).legs.size(), 2U);
  EXPECT_THAT([&] { read_streams(sdp, ip("10.0.0.3")); }, is_refused_for("10.0.0.3"));
}

TEST(HandOff, OnlyADeclaredSurroundMixHasAnEffectsChannel) {
  for (const auto& [order, layout] : {std::pair("51", "layout=5.1"), {"U06", "layout=6.0"}}) {
    const auto command = command_for(
        sound("L24/48000/6", "127.0.0.1", fmt::format("a=fmtp:97 channel-order=SMPTE2110.({})\r\n", order)));
    EXPECT_THAT(command, Contains(HasSubstr(layout)));
    EXPECT_THAT(command, Contains("mpegts"));
    EXPECT_THAT(command, Not(Contains("0:v")));
  }
}

TEST(HandOff, ANewFormatNeedsANewStartAndANewDelayDoesNot) {
  const Streams streams = picture("sampling=YCbCr-4:2:2; depth=8; TROFF=100; TSDELAY=200000");
  EXPECT_TRUE(streams == picture("sampling=YCbCr-4:2:2; depth=8; TROFF=300; TSDELAY=400000"));
  EXPECT_FALSE(streams == picture("sampling=YCbCr-4:2:2; depth=10; TROFF=100; TSDELAY=200000"));
}

TEST(HandOff, ARoundedFrameRateIsReadAsTheExactOne) {
  for (const auto& [stated, exact] :
       {std::pair("50", "50"), {"59.94", "60000/1001"}, {"11.988", "12000/1001"}, {"12.5", "25/2"}}) {
    const Streams streams =
        read_streams(fmt::format("m=video 6104 RTP/AVP 26\nc=IN IP4 127.0.0.1\na=rtpmap:26 JPEG/90000\n"
                                 "a=x-dimensions:2560,144\na=framerate:{}\n",
                                 stated),
                     {});
    EXPECT_EQ(streams.rate.to_string(), exact);
  }
}

TEST(HandOff, TheScanAndTheColourAreStated) {
  const Streams streams = picture("sampling=YCbCr-4:2:2; depth=10; colorimetry=BT2100; TCS=HLG; interlace");
  EXPECT_EQ(streams.layers.at(0).format.to_string(), "raw 1920x1080i 4:2:2 10-bit bt2100-hlg");
  for (const char* said : {"setfield=tff", "+ildct", "color_primaries=bt2020:color_trc=arib-std-b67"})
    EXPECT_THAT(ffmpeg_command(streams, "1M", "far.ts"), Contains(HasSubstr(said)));
}

TEST(HandOff, WhatItCannotSendIsRefusedByName) {
  EXPECT_THAT([] { check_encodable(read_streams(sound("AM824/48000/2"), {}), kDebiansCodecs); },
              is_refused_for("cannot decode AM824"));
  EXPECT_THAT([] { read_streams(sound("opus/48000/2"), {}); }, is_refused_for("sound \"opus/48000/2\""));
  EXPECT_THAT([] { picture("sampling=RGB; depth=8", "H264"); }, is_refused_for("picture \"H264/90000\""));
  EXPECT_THAT([] { read_streams("", {}); }, is_refused_for("no picture and no sound"));
  EXPECT_THAT([] { Tr07Muxer::check(picture("sampling=RGB; depth=8")); }, is_refused_for("not JPEG XS"));
}

TEST(HandOff, ItSaysWhatToInstall) {
  const Streams streams = picture("sampling=YCbCr-4:2:2; depth=10", "jxsv");
  for (const char* more : {"", " ..VILS jpegxs               JPEG XS\n"})
    EXPECT_THAT([&] { check_encodable(streams, kDebiansCodecs + more); },
                is_refused_for("--enable-libsvtjpegxs"));
  const std::string decoder = " DEVILS jpegxs               JPEG XS (decoders: libsvtjpegxs)\n";
  EXPECT_NO_THROW(check_encodable(streams, kDebiansCodecs + decoder));
  EXPECT_THAT([&] { check_encodable(streams, decoder); }, is_refused_for("no libx264"));
}

TEST(HandOff, SixteenChannelsDoNotGoAsLatmWhoseFramesAreTooSmall) {
  EXPECT_THAT(command_for(sound("L24/48000/8")), Contains("latm"));
  EXPECT_THAT(command_for(sound("L24/48000/8") + sound("L24/48000/16")), Not(Contains("latm")));
}

TEST(HandOff, SixteenChannelsDoNotGoAsAacWhoseLoudFramesAreTooLargeForAdts) {
  EXPECT_THAT(command_for(sound("L24/48000/16")),
              testing::AllOf(Contains("libopus"), Not(Contains("mpegts"))));
}

TEST(HandOff, KnownBugAnyNumberOfChannelsGoesInAStreamThatCanBeJoined) {
  const auto words = command_for(sound("L24/48000/12"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(words, Contains("mpegts")), "mpegts");
}

}  // namespace
}  // namespace framelock::hand_off
