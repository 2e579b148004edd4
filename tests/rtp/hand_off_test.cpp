#include "rtp/hand_off.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "show/input_error.h"

namespace framelock::rtp {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

Address ip(std::string_view text) { return Address::parse_ip(text).value(); }

std::string sound(std::string_view format, std::string_view to, std::string_view more = "") {
  return fmt::format("m=audio 6106 RTP/AVP 97\r\nc=IN IP4 {}\r\na=rtpmap:97 {}\r\n{}", to, format, more);
}

TEST(HandOff, EachTwinsMachineTakesItsOwnLeg) {
  const std::string sdp = "v=0\r\na=group:DUP primary secondary\r\n" +
                          sound("L24/48000/2", "10.0.0.1", "a=mid:primary\r\n") +
                          sound("L24/48000/2", "10.0.0.2", "a=mid:secondary\r\n");
  for (const char* own : {"10.0.0.1", "10.0.0.2"}) {
    const auto legs = read_hand_off(sdp, ip(own));
    ASSERT_EQ(legs.size(), 1U);
    EXPECT_EQ(legs[0].first_stream, ip(own).plus(6106));
    EXPECT_EQ(legs[0].tracks.size(), 1U);
  }
  EXPECT_THAT([&] { read_hand_off(sdp, ip("10.0.0.3")); }, ThrowsMessage<InputError>(HasSubstr("10.0.0.3")));
}

TEST(HandOff, OnlyADeclaredSurroundMixHasAnEffectsChannel) {
  for (const auto& [order, layout] : {std::pair("51", "layout=5.1"), {"U06", "layout=6.0"}}) {
    const std::string medium =
        sound("L24/48000/6", "127.0.0.1", fmt::format("a=fmtp:97 channel-order=SMPTE2110.({})\r\n", order));
    const auto command =
        hand_off_command(read_hand_off("v=0\r\n" + medium, {}).at(0), {}, "1M", "far.ts", "preset").words;
    EXPECT_THAT(command, Contains(HasSubstr(layout)));
    EXPECT_THAT(command, Contains("mpegts"));
    EXPECT_THAT(command, Not(Contains("0:v")));
  }
}

HandOffLeg picture(std::string_view parameters) {
  return read_hand_off(fmt::format("v=0\r\nm=video 6104 RTP/AVP 96\r\nc=IN IP4 127.0.0.1\r\n"
                                   "a=rtpmap:96 raw/90000\r\na=fmtp:96 {}\r\n",
                                   parameters),
                       {})
      .at(0);
}

TEST(HandOff, APassphraseIsNoWordOfTheCommand) {
  for (const auto& [url, left] : {std::pair("srt://far:1?passphrase=open:se+same", "srt://far:1"),
                                  {"srt://far:1?passphrase=open:se+same&a=b", "srt://far:1?a=b"},
                                  {"srt://far:1?a=b&passphrase=open:se+same", "srt://far:1?a=b"}}) {
    const auto command = hand_off_command(picture("sampling=RGB; depth=8"), {}, "1M", url, "preset");
    EXPECT_THAT(command.words, Not(Contains(HasSubstr("same"))));
    EXPECT_EQ(command.words.back(), left);
    EXPECT_EQ(command.preset, "format_opts=passphrase=open\\:se\\ same\n");
  }
}

TEST(HandOff, ANewFormatNeedsANewFfmpegAndANewDelayDoesNot) {
  const HandOffLeg leg = picture("sampling=YCbCr-4:2:2; depth=8; TROFF=100; TSDELAY=200000");
  EXPECT_TRUE(reads_alike(leg, picture("sampling=YCbCr-4:2:2; depth=8; TROFF=300; TSDELAY=400000")));
  EXPECT_FALSE(reads_alike(leg, picture("sampling=YCbCr-4:2:2; depth=10; TROFF=100; TSDELAY=200000")));
}

TEST(HandOff, TheScanAndTheColourAreStated) {
  const HandOffLeg leg = picture("sampling=YCbCr-4:2:2; depth=10; colorimetry=BT2100; TCS=HLG; interlace");
  const auto words = hand_off_command(leg, {}, "1M", "far.ts", "preset").words;
  for (const char* said : {"setfield=tff", "+ildct", "color_primaries=bt2020:color_trc=arib-std-b67"})
    EXPECT_THAT(words, Contains(HasSubstr(said)));
}

TEST(HandOff, WhatItCannotSendIsRefusedByName) {
  EXPECT_THAT([] { read_hand_off("v=0\r\n" + sound("AM824/48000/2", "127.0.0.1"), {}); },
              ThrowsMessage<InputError>(HasSubstr("cannot decode AM824")));
  EXPECT_THAT([] { read_hand_off("v=0\r\n" + sound("opus/48000/2", "127.0.0.1"), {}); },
              ThrowsMessage<InputError>(HasSubstr("sound \"opus/48000/2\"")));
  EXPECT_THAT([] { picture("sampling=RGB; depth=10"); },
              ThrowsMessage<InputError>(HasSubstr("raw RGB of 10 bits")));
  EXPECT_THAT([] { read_hand_off("m=video 6104 RTP/AVP 26\r\na=x-dimensions:2560,144\r\n", {}); },
              ThrowsMessage<InputError>(HasSubstr("over 2040 pixels")));
  EXPECT_THAT([] { read_hand_off("", {}); }, ThrowsMessage<InputError>(HasSubstr("no picture and no sound")));
}

TEST(HandOff, SixteenChannelsDoNotGoAsLatmWhoseFramesAreTooSmall) {
  const auto preset_for = [](const std::string& sounds) {
    return hand_off_command(read_hand_off("v=0\r\n" + sounds, {}).at(0), {}, "1M", "far.ts", "preset").preset;
  };
  const std::string eight = sound("L24/48000/8", "127.0.0.1");
  EXPECT_THAT(preset_for(eight), testing::HasSubstr("latm"));
  EXPECT_THAT(preset_for(eight + sound("L24/48000/16", "127.0.0.1")),
              testing::Not(testing::HasSubstr("latm")));
}

TEST(HandOff, SixteenChannelsDoNotGoAsAacWhoseLoudFramesAreTooLargeForAdts) {
  const HandOffLeg leg = read_hand_off("v=0\r\n" + sound("L24/48000/16", "127.0.0.1"), {}).at(0);
  EXPECT_THAT(hand_off_command(leg, {}, "1M", "far.ts", "preset").words,
              testing::IsSupersetOf({"libopus", "matroska"}));
}

TEST(HandOff, KnownBugAnyNumberOfChannelsGoesInAStreamThatCanBeJoined) {
  const HandOffLeg leg = read_hand_off("v=0\r\n" + sound("L24/48000/12", "127.0.0.1"), {}).at(0);
  const auto words = hand_off_command(leg, {}, "1M", "far.ts", "preset").words;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(words, Contains("mpegts")), "mpegts");
}

TEST(HandOff, KnownBugTakesEveryFormatThatAnOutputSends) {
  ASSERT_NO_THROW(picture("sampling=RGB; depth=8"));
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(picture("sampling=RGB; depth=10")), "raw RGB of 10 bits");
}

}  // namespace
}  // namespace framelock::rtp
