#include <gmock/gmock.h>
#include <turbojpeg.h>

#include <set>

#include "proxy/shrinker.h"
#include "proxy/test_card.h"
#include "rtp/streams.h"
#include "wire/id.h"

namespace framelock::proxy {
namespace {

using Rgb = std::array<int, 3>;

/// The colour at a place given in shares of the picture, as a browser would decode it.
Rgb decoded_colour(const Tile& tile, double across, double down) {
  JpegEncoder encoder;
  const Bytes file = encoder.encode(tile);
  Buffer pixels(std::size_t{3} * tile.width * tile.height);
  EXPECT_EQ(tjDecompress2(TurboJpeg(tjInitDecompress()).get(), file.data(), file.size(), pixels.data(),
                          tile.width, 0, tile.height, TJPF_RGB, 0),
            0);
  const auto at = 3 * (static_cast<std::size_t>(down * tile.height) * tile.width +
                       static_cast<std::size_t>(across * tile.width));
  return {pixels[at], pixels[at + 1], pixels[at + 2]};
}

int difference(Rgb a, Rgb b) {
  return std::max({std::abs(a[0] - b[0]), std::abs(a[1] - b[1]), std::abs(a[2] - b[2])});
}

constexpr Rgb kOrange{230, 120, 20};
constexpr Rgb kBlack{0, 0, 0};

/// Shrinks a picture that is orange in its top left quarter, and otherwise black.
void expect_orange_quarter(const VideoFormat& format, Bytes picture) {
  int tiles = 0;
  EXPECT_TRUE(
      make_shrinker(format)->shrink({rtp::kToday, Pieces(picture)}, [&](FrameNumber frame, const Tile& tile) {
        EXPECT_EQ(std::tuple(frame, tile.width, tile.height), std::tuple(rtp::kToday, 320, 180));
        EXPECT_LE(difference(decoded_colour(tile, 0.4, 0.4), kOrange), 6) << format.to_string();
        EXPECT_LE(difference(decoded_colour(tile, 0.6, 0.4), kBlack), 6) << format.to_string();
        EXPECT_LE(difference(decoded_colour(tile, 0.4, 0.6), kBlack), 6) << format.to_string();
        ++tiles;
      }));
  EXPECT_EQ(tiles, 1);
}

TEST(Shrinker, KeepsTheColoursOfEveryRawLayout) {
  // Orange as studio-range Y, Cb and Cr, by BT.709 and by BT.601.
  for (const auto& [size, y, cb, cr] :
       {std::tuple("1920x1080", 133, 73, 180), std::tuple("640x360", 138, 68, 183)}) {
    for (const auto& [layout, orange, black] :
         std::vector<std::tuple<std::string, std::vector<int>, std::vector<int>>>{
             {"4:2:2 8-bit", {cb, y, cr, y}, {128, 16}},
             {"4:2:2 10-bit", {cb, y, cr, y}, {128, 16}},
             {"4:4:4 12-bit", {cb, y, cr}, {128, 16, 128}},
             {"rgb 10-bit", {230, 120, 20}, {0}}}) {
      const auto format = VideoFormat::parse(std::string("raw ") + size + " " + layout);
      const std::size_t samples = format.line_bytes() * 8 / format.depth;
      Buffer picture(format.raw_bytes() + 1);
      for (std::size_t at = 0; at < samples * format.height; ++at) {
        const auto& colour = at % samples < samples / 2 && at < samples * format.height / 2 ? orange : black;
        const std::size_t bit = at * format.depth;
        const int window = colour[at % colour.size()] << (8 - bit % 8);
        picture[bit / 8] |= window >> 8;
        picture[bit / 8 + 1] |= window & 0xff;
      }
      expect_orange_quarter(format, Bytes(picture).first(format.raw_bytes()));
    }
  }
}

TEST(Shrinker, ScalesAJpegCameraAndCountsOneThatIsBroken) {
  Tile large(1920, 1080);
  paint(large, Stencil::box(1920, 1080), 0, 0, {0, 128, 128});
  paint(large, Stencil::box(960, 540), 0, 0, {141, 59, 191});
  const VideoFormat format{Encoding::kJpeg, 1920, 1080};
  JpegEncoder encoder;
  expect_orange_quarter(format, encoder.encode(large));
  EXPECT_FALSE(make_shrinker(format)->shrink({1, Pieces(rtp::noise_picture(format, 1))},
                                             [](FrameNumber, const Tile&) { FAIL(); }));
}

TEST(TestCard, EveryFrameDiffersAndDependsOnItsNumberAlone) {
  TestCard card("v1/cam1", {});
  std::set<std::uint64_t> seen;
  for (FrameNumber frame = rtp::kToday; frame < rtp::kToday + 300; ++frame) {
    const Buffer& luma = card.draw(frame).planes[0];
    seen.insert(XXH3_64bits(luma.data(), luma.size()));
  }
  EXPECT_EQ(seen.size(), 300U);
  EXPECT_EQ(card.draw(rtp::kToday).planes, TestCard("v1/cam1", {}).draw(rtp::kToday).planes);
}

TEST(TestCard, NeighboursHaveDifferentColours) {
  const auto colour = [](int camera) {
    return decoded_colour(TestCard("v1/cam" + std::to_string(camera), {}).draw(0), 0.2, 0.05);
  };
  for (int camera = 1; camera < 24; ++camera) EXPECT_GT(difference(colour(camera), colour(camera + 1)), 60);
}

TEST(TestCard, TakesTheLongestAndStrangestNames) {
  TestCard card(std::string(64, 'W') + "/é東京" + std::string(56, 'M'), {});
  EXPECT_THAT(JpegEncoder().encode(card.draw(0)).size(),
              testing::AllOf(testing::Gt(2000U), testing::Lt(20000U)));
}

}  // namespace
}  // namespace framelock::proxy
