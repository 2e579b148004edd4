#include "wire/packed.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "wire/draw_sample.h"

namespace framelock {
namespace {

RC_GTEST_PROP(Packed, AValueComesBackButNotFromFewerOrMoreBytes, ()) {
  const Sample sample = draw_sample();
  Buffer bytes = pack(sample);
  RC_ASSERT((unpack<Sample>(bytes) == sample));
  for (std::size_t size = 0; size < bytes.size(); ++size)
    RC_ASSERT(!unpack<Sample>(Bytes(bytes).first(size)).has_value());
  bytes.push_back(0);
  RC_ASSERT(!unpack<Sample>(bytes).has_value());
}

TEST(Packed, TheFormatIsFixed) {
  const Sample sample{-2, 300, 0, 64ns, Id{7}, "hi", {{1, {-1}}}, {true, false}};
  EXPECT_EQ(pack(sample), (Buffer{3, 0xac, 2, 0, 0x80, 1, 1, 7, 1, 2, 'h', 'i', 1, 1, 1, 1, 1, 0}));
}

TEST(Packed, TheEndsOfEachRangeComeBack) {
  const std::array ends{std::numeric_limits<std::int64_t>::min(), std::numeric_limits<std::int64_t>::max()};
  EXPECT_EQ(unpack<std::remove_const_t<decltype(ends)>>(pack(ends)), ends);
  EXPECT_EQ(unpack<std::int8_t>(pack(std::int8_t{-128})), -128);
  EXPECT_EQ(unpack<std::uint64_t>(pack(~std::uint64_t{0})), ~std::uint64_t{0});
}

TEST(Packed, RefusesWhatDoesNotFitItsType) {
  EXPECT_FALSE(unpack<bool>(Buffer{2}));
  EXPECT_FALSE(unpack<std::uint8_t>(pack(256U)));
  EXPECT_FALSE(unpack<std::int8_t>(pack(128)));
  EXPECT_FALSE(unpack<std::uint64_t>(Buffer{0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 2}));
  EXPECT_FALSE(unpack<std::uint64_t>(Buffer(11, 0x80)));
  EXPECT_FALSE(unpack<decltype(Sample::choice)>(Buffer{2, 0}));
}

TEST(Packed, ALengthBeyondTheInputAllocatesNothing) {
  const Buffer length = pack(std::uint64_t{1} << 60);
  EXPECT_FALSE(unpack<std::string>(length));
  EXPECT_FALSE(unpack<std::vector<Sample>>(length));
}

}  // namespace
}  // namespace framelock
