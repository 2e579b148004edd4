#include "media/synthetic.h"

#include <gtest/gtest.h>

#include <set>

#include "media/pictures.h"

namespace framelock {
namespace {

constexpr std::size_t kSymbolBytes = 100;

GrainPtr frame_of(FrameNumber frame, std::uint32_t bytes, std::size_t symbol_bytes = kSymbolBytes) {
  return make_synthetic(test_pool(symbol_bytes), 1, {frame, ShowTime{5s}, Id{7}, bytes});
}

bool is_intact(Bytes bytes) {
  return read_synthetic(Grain{bytes.size(), bytes.size(), 0, {bytes.data()}}).intact;
}

TEST(SyntheticFrame, IsTheSameHoweverItIsCutIntoSymbols) {
  for (const std::uint32_t bytes : {32, 99, 100, 101, 200, 250, 300, 5'000'000}) {
    const GrainPtr frame = frame_of(3, bytes);
    EXPECT_EQ(frame->symbols.size(), (bytes + kSymbolBytes - 1) / kSymbolBytes);
    EXPECT_TRUE(read_synthetic(*frame).intact) << bytes;
    EXPECT_TRUE(is_intact(bytes_of(frame))) << bytes;
    EXPECT_TRUE(bytes_of(frame) == bytes_of(frame_of(3, bytes, 1388))) << bytes;
  }
}

TEST(SyntheticFrame, IsPaddedWithZeros) {
  const GrainPtr frame = frame_of(3, 250);
  EXPECT_EQ(std::count(frame->symbols[2] + 50, frame->symbols[2] + kSymbolBytes, 0), 50);
}

TEST(SyntheticFrame, ShowsAnyChangedByteAndAnyOtherLength) {
  Buffer bytes = bytes_of(frame_of(3, 450));
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    bytes[at] ^= 1;
    EXPECT_FALSE(read_synthetic(*picture_of(test_pool(kSymbolBytes), bytes)).intact) << at;
    bytes[at] ^= 1;
    EXPECT_FALSE(is_intact(Bytes(bytes).first(at))) << at;
  }
}

TEST(SyntheticFrame, SharesNoSymbolWithItselfOrTheNextFrame) {
  const std::array frames{frame_of(3, 750'000, 1388), frame_of(4, 750'000, 1388)};
  std::set<Buffer> symbols;
  for (const GrainPtr& frame : frames)
    frame->for_each_piece([&](Bytes piece) { symbols.emplace(piece.begin(), piece.end()); });
  EXPECT_EQ(symbols.size(), 2 * frames[0]->symbols.size());
}

}  // namespace
}  // namespace framelock
