#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "rtp/venue.h"

namespace framelock::rtp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

Buffer joined(Buffer head, Bytes tail) {
  append(head, tail);
  return head;
}

Mismatch unpack(const VideoFormat& format, const Datagrams& payloads, Buffer& picture) {
  EXPECT_TRUE(payload_format(format.encoding).starts_frame(payloads[0]));
  Pieces pieces;
  Mismatch mismatch = payload_format(format.encoding)
                          .unpack(format, std::vector<Bytes>(payloads.begin(), payloads.end()), pieces);
  picture = pieces.copy();
  return mismatch;
}

TEST(Packet, SkipsContributorsExtensionsAndPadding) {
  const Buffer datagram{0xb1, 0xe0, 0x12, 0x34, 1,    2,    3, 4,    5, 6, 7, 8, 9,   9,   9, 9,
                        0xbe, 0xde, 0,    2,    0x10, 0xaa, 0, 0x32, 1, 2, 3, 0, 'h', 'i', 0, 2};
  const Packet packet = Packet::parse(datagram).value();
  EXPECT_TRUE(packet.marker);
  EXPECT_EQ(std::tuple(packet.payload_type, packet.sequence, packet.timestamp, packet.ssrc),
            std::tuple(96, 0x1234, 0x01020304U, 0x05060708U));
  EXPECT_THAT(joined({}, packet.payload), ElementsAre('h', 'i'));
  EXPECT_THAT(joined({}, packet.extension(3)), ElementsAre(1, 2, 3));
  EXPECT_TRUE(packet.extension(2).empty());
  for (std::size_t size = 0; size < 28; ++size) EXPECT_FALSE(Packet::parse(Bytes(datagram).first(size)));
}

TEST(Packet, ReadsTwoByteExtensions) {
  const Buffer datagram{0x90, 96, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x10, 0, 0, 2, 7, 0, 0, 200, 2, 5, 6, 0};
  EXPECT_THAT(joined({}, Packet::parse(datagram)->extension(200)), ElementsAre(5, 6));
}

RC_GTEST_PROP(Payload, APictureComesBackFromItsPackets, (std::uint64_t seed)) {
  const VideoFormat raw{Encoding::kRaw, 4 * *rc::gen::inRange(4, 500), *rc::gen::inRange(16, 24),
                        *rc::gen::element(Sampling::k422, Sampling::k444, Sampling::kRgb),
                        *rc::gen::element(8, 10, 12)};
  const VideoFormat format = std::array{kXs, kJpeg, raw}[seed % 3];
  const auto packet_bytes = *rc::gen::inRange<std::size_t>(528, 1453);
  const Buffer picture = noise_picture(format, seed / 3, *rc::gen::inRange<std::size_t>(700, 20'000));
  const Datagrams datagrams = Recorder(format, {}, 1, packet_bytes).play(kToday, {picture});
  for (const Buffer& datagram : datagrams) RC_ASSERT(datagram.size() <= packet_bytes);
  Buffer unpacked;
  RC_ASSERT(!unpack(format, payloads_of(datagrams), unpacked));
  RC_ASSERT(unpacked == picture);
}

TEST(JpegXs, HeadersFollowTheRfcPastPacket2047) {
  const Datagrams payloads =
      payloads_of(Recorder(kXs).play(32 * 1000 + 21, {noise_picture(kXs, 1, 1428 * 2049 + 1)}));
  ASSERT_EQ(payloads.size(), 2050U);
  //                                  T K L  I  F      SEP           P
  EXPECT_EQ(load<4>(payloads[0], 0), 0b1'0'0'00'10101'00000000000'00000000000U);
  EXPECT_EQ(load<4>(payloads[2047], 0), 0b1'0'0'00'10101'00000000000'11111111111U);
  EXPECT_EQ(load<4>(payloads[2049], 0), 0b1'0'1'00'10101'00000000001'00000000001U);
}

TEST(JpegXs, SliceModeComesIn) {
  const Buffer header = jpeg_xs_header(kXs);
  Buffer picture;
  EXPECT_EQ(
      unpack(
          kXs,
          {joined({0xe0, 0x3f, 0xf8, 0}, header), {0xc0, 0, 0, 0, 1}, {0xe0, 0, 0, 1, 2}, {0xe0, 0, 8, 0, 3}},
          picture),
      std::nullopt);
  EXPECT_EQ(picture, joined(header, Buffer{1, 2, 3}));
}

TEST(JpegXs, WhatIsNotCarriedIsNamed) {
  Buffer picture;
  EXPECT_THAT(unpack(kXs, {joined({0xb0, 0, 0, 0}, jpeg_xs_header(kXs))}, picture),
              Optional(HasSubstr("interlaced")));
  EXPECT_THAT(unpack(kXs, {joined({0x60, 0x3f, 0xf8, 0}, jpeg_xs_header(kXs))}, picture),
              Optional(HasSubstr("transmode")));
}

TEST(Raw, AFullHdLineIsFourEqualPackets) {
  const auto format = VideoFormat::parse("raw 1920x1080 4:2:2 10-bit");
  const Datagrams payloads = payloads_of(Recorder(format).play(100, {noise_picture(format, 1)}));
  ASSERT_EQ(payloads.size(), 4320U);
  // Sequence number 432,005 is 0x0006'9785. Then 1,200 bytes of line 1, from pixel 480.
  EXPECT_THAT(joined({}, Bytes(payloads[5]).first(8)), ElementsAre(0, 6, 0x04, 0xb0, 0, 1, 0x01, 0xe0));
}

TEST(Raw, APictureOfTheRightSizeInAnotherShapeIsRefused) {
  const VideoFormat turned{Encoding::kRaw, kRaw.height, kRaw.width};
  Buffer picture;
  EXPECT_THAT(unpack(kRaw, payloads_of(Recorder(turned).play(1, {noise_picture(turned, 1)})), picture),
              Optional(HasSubstr("sends 64 lines of 72 bytes")));
}

TEST(Jpeg, ALowQStandsForTheRfcsTables) {
  Buffer picture;
  ASSERT_EQ(unpack(kJpeg, {{0, 0, 0, 0, 1, 25, 80, 45, 1, 2, 3, 4, 5}}, picture), std::nullopt);
  // Q 25 doubles tables K.1 and K.2, which in zigzag order begin 16, 11, 12 and 17, 18, 18.
  const QuantizationTables tables = JpegHeader::read(picture)->tables;
  EXPECT_THAT(joined({}, Bytes(tables).first(3)), ElementsAre(32, 22, 24));
  EXPECT_THAT(joined({}, Bytes(tables).subspan(64, 3)), ElementsAre(34, 36, 36));
  EXPECT_THAT(joined({}, Bytes(picture).last(3)), ElementsAre(5, 0xff, 0xd9));
}

TEST(Jpeg, AnEndMarkerThatIsSplitOverTwoPacketsIsNotAddedAgain) {
  Buffer picture;
  ASSERT_EQ(unpack(kJpeg, {{0, 0, 0, 0, 1, 25, 80, 45, 1, 2, 3, 4, 0xff}, {0, 0, 0, 5, 1, 25, 80, 45, 0xd9}},
                   picture),
            std::nullopt);
  EXPECT_THAT(joined({}, Bytes(picture).last(3)), ElementsAre(4, 0xff, 0xd9));
}

TEST(H264, AggregatesAndFragmentsBecomeAnnexB) {
  Buffer picture;
  ASSERT_EQ(unpack({Encoding::kH264},
                   {{0x78, 0, 2, 0x67, 7, 0, 2, 0x68, 8}, {0x7c, 0x85, 0x88, 1}, {0x7c, 0x45, 2}}, picture),
            std::nullopt);
  EXPECT_THAT(picture, ElementsAre(0, 0, 0, 1, 0x67, 7, 0, 0, 0, 1, 0x68, 8, 0, 0, 0, 1, 0x65, 0x88, 1, 2));
}

}  // namespace
}  // namespace framelock::rtp
