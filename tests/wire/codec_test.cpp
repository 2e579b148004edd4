#include "wire/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "wire/sample.h"

namespace framelock {
namespace {

Sample draw_sample() {
  Sample sample{*rc::gen::arbitrary<std::int64_t>(), *rc::gen::arbitrary<std::uint16_t>(),
                *rc::gen::arbitrary<double>(), Duration(*rc::gen::arbitrary<std::int64_t>())};
  if (*rc::gen::arbitrary<bool>()) sample.id = Id{*rc::gen::arbitrary<std::uint32_t>()};
  if (*rc::gen::arbitrary<bool>()) sample.choice = *rc::gen::arbitrary<std::string>();
  sample.table = *rc::gen::scale(0.2, rc::gen::arbitrary<decltype(sample.table)>());
  sample.pair = *rc::gen::arbitrary<decltype(sample.pair)>();
  return sample;
}

RC_GTEST_PROP(Codec, AValueComesBackButNotFromFewerOrMoreBytes, ()) {
  const Sample sample = draw_sample();
  Buffer bytes = encode(sample);
  RC_ASSERT((decode<Sample>(bytes) == sample));
  for (std::size_t size = 0; size < bytes.size(); ++size)
    RC_ASSERT(!decode<Sample>(Bytes(bytes).first(size)).has_value());
  bytes.push_back(0);
  RC_ASSERT(!decode<Sample>(bytes).has_value());
}

TEST(Codec, TheFormatIsFixed) {
  const Sample sample{-2, 300, 0, 64ns, Id{7}, "hi", {{1, {-1}}}, {true, false}};
  EXPECT_EQ(encode(sample), (Buffer{3, 0xac, 2, 0, 0x80, 1, 1, 7, 1, 2, 'h', 'i', 1, 1, 1, 1, 1, 0}));
}

TEST(Codec, TheEndsOfEachRangeComeBack) {
  const std::array ends{std::numeric_limits<std::int64_t>::min(), std::numeric_limits<std::int64_t>::max()};
  EXPECT_EQ(decode<std::remove_const_t<decltype(ends)>>(encode(ends)), ends);
  EXPECT_EQ(decode<std::int8_t>(encode(std::int8_t{-128})), -128);
  EXPECT_EQ(decode<std::uint64_t>(encode(~std::uint64_t{0})), ~std::uint64_t{0});
}

TEST(Codec, RefusesWhatDoesNotFitItsType) {
  EXPECT_FALSE(decode<bool>(Buffer{2}));
  EXPECT_FALSE(decode<std::uint8_t>(encode(256U)));
  EXPECT_FALSE(decode<std::int8_t>(encode(128)));
  EXPECT_FALSE(decode<std::uint64_t>(Buffer{0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 2}));
  EXPECT_FALSE(decode<std::uint64_t>(Buffer(11, 0x80)));
  EXPECT_FALSE(decode<decltype(Sample::choice)>(Buffer{2, 0}));
}

TEST(Codec, ALengthBeyondTheInputAllocatesNothing) {
  const Buffer length = encode(std::uint64_t{1} << 60);
  EXPECT_FALSE(decode<std::string>(length));
  EXPECT_FALSE(decode<std::vector<Sample>>(length));
}

}  // namespace
}  // namespace framelock
