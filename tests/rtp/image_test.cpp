#include "rtp/formats/image.h"

#include <gmock/gmock.h>

#include "rtp/formats/packet.h"
#include "rtp/formats/payload.h"
#include "wire/id.h"

namespace framelock::rtp {
namespace {

using testing::ElementsAre;

/// A PNG of 2x1 pixels: white, and then red that is wholly transparent.
const Buffer kPng{137, 80, 78,  71,  13, 10,  26,  10, 0,   0,  0,  13,  73, 72,  68,  82, 0,   0,
                  0,   2,  0,   0,   0,  1,   8,   6,  0,   0,  0,  244, 34, 127, 138, 0,  0,   0,
                  14,  73, 68,  65,  84, 120, 156, 99, 248, 15, 2,  12,  12, 12,  0,   29, 235, 4,
                  252, 91, 150, 171, 46, 0,   0,   0,  0,   73, 69, 78,  68, 174, 66,  96, 130};

Buffer bars(const char* format, std::size_t most_bytes = 1 << 20) {
  const VideoFormat parsed = VideoFormat::parse(format);
  return encode_image(colour_bars(parsed.width, parsed.height), parsed, most_bytes);
}

/// The four 10-bit samples of a pixel group.
std::array<int, 4> group_at(Bytes raw, std::size_t group) {
  const std::uint64_t bits = std::uint64_t{load<1>(raw, 5 * group)} << 32 | load<4>(raw, 5 * group + 1);
  const auto sample = [&](int index) { return static_cast<int>(bits >> (30 - 10 * index) & 1023); };
  return {sample(0), sample(1), sample(2), sample(3)};
}

std::array<int, 3> pixel_at(const Image& image, int x, int y) {
  const Bytes pixel = Bytes(image.rgb).subspan(std::size_t{3} * (y * image.width + x));
  return {pixel[0], pixel[1], pixel[2]};
}

TEST(Image, RawBarsHaveTheLevelsOfTheirColourSystem) {
  const Buffer hd = bars("raw 64x16 4:2:2 10-bit bt709");
  EXPECT_EQ(hd.size(), 64U * 16 * 5 / 2);
  EXPECT_THAT(group_at(hd, 2), ElementsAre(512, 940, 512, 940));
  EXPECT_THAT(group_at(hd, 6), ElementsAre(176, 673, 543, 673));  // Yellow.
  EXPECT_THAT(group_at(hd, 30), ElementsAre(512, 64, 512, 64));
  // ITU-R BT.2408 puts the white of graphics at 75% in HLG, and 58% in PQ.
  EXPECT_NEAR(group_at(bars("raw 64x16 4:2:2 10-bit bt2100-hlg"), 2)[1], 721, 1);
  EXPECT_NEAR(group_at(bars("raw 64x16 4:2:2 10-bit bt2100-pq"), 2)[1], 573, 1);
  EXPECT_THAT(Bytes(bars("raw 64x16 rgb 8-bit full-range")).subspan(3 * 12, 3), ElementsAre(191, 191, 0));
}

TEST(Image, JpegIsOneThatAnOutputTakesAndADecoderReads) {
  const Buffer jpeg = bars("jpeg 320x180");
  EXPECT_TRUE(kJpegPayload.fits(VideoFormat::parse("jpeg 320x180"), jpeg, jpeg.size()));
  const auto near = [](int level) { return testing::AllOf(testing::Ge(level - 3), testing::Le(level + 3)); };
  EXPECT_THAT(pixel_at(decode_image(jpeg, 320, 180), 100, 90), ElementsAre(near(0), near(191), near(191)));
}

/// The hashes are of bytes that SVT-JPEG-XS decoded as these bars. No packaged program could do that here.
TEST(Image, JpegXsIsTheCodestreamThatADecoderRead) {
  const auto hash = [](const Buffer& bytes) { return XXH3_64bits(bytes.data(), bytes.size()); };
  EXPECT_EQ(hash(bars("jpeg-xs 640x360 4:2:2 10-bit")), 3672714456694888026U);
  EXPECT_EQ(hash(bars("jpeg-xs 640x360 4:2:0 8-bit", 30'000)), 7700116182658909278U);
}

TEST(Image, IsCompressedToFit) {
  for (const char* format : {"jpeg 640x360", "jpeg-xs 640x360 4:2:2 10-bit"}) {
    const std::size_t room = bars(format).size() * 9 / 10;
    EXPECT_LE(bars(format, room).size(), room) << format;
    EXPECT_TRUE(payload_format(VideoFormat::parse(format).encoding)
                    .fits(VideoFormat::parse(format), bars(format, room), bars(format, room).size()));
  }
}

TEST(Image, AFileKeepsItsShapeOnBlack) {
  const Image image = decode_image(kPng, 64, 64);
  EXPECT_THAT(pixel_at(image, 1, 32), ElementsAre(255, 255, 255));
  EXPECT_THAT(pixel_at(image, 62, 32), ElementsAre(0, 0, 0));
  EXPECT_THAT(pixel_at(image, 1, 15), ElementsAre(0, 0, 0));
  EXPECT_THAT(pixel_at(image, 1, 48), ElementsAre(0, 0, 0));
}

TEST(Image, ABadFileIsRefusedWithItsCause) {
  const auto cause = [](Bytes file) -> std::string {
    try {
      decode_image(file, 64, 64);
    } catch (const std::invalid_argument& error) {
      return error.what();
    }
    return "none";
  };
  EXPECT_EQ(cause({}), "it is not a PNG or JPEG picture");
  EXPECT_THAT(cause(Bytes(kPng).first(45)), testing::HasSubstr("cut short"));
  EXPECT_THAT(cause(Bytes(bars("jpeg 320x180")).first(1000)), testing::HasSubstr("cut short"));
}

}  // namespace
}  // namespace framelock::rtp
