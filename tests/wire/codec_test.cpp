#include "wire/codec.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "wire/draw_sample.h"

namespace framelock {
namespace {

RC_GTEST_PROP(Codec, AValueComesBack, ()) {
  const Sample sample = draw_sample();
  RC_ASSERT((decode<Sample>(encode(sample)) == sample));
}

// The bytes are what `protoc --encode=Sample` makes of this value, with this proto3 schema:
//
//   message Sample {
//     message Choice { oneof held { sint64 time = 1; string text = 2; } }
//     message Row { uint64 key = 1; repeated sint64 value = 2; }
//     sint64 wide = 1; uint64 narrow = 2; double real = 3; sint64 span = 4; optional uint64 id = 5;
//     Choice choice = 6; repeated Row table = 7; bytes pair = 8;
//   }
TEST(Codec, TheFormatIsProtobuf) {
  const Sample sample{-2, 300, 0.5, 0ns, Id{0}, "hi", {{0, {}}, {1, {-1, 0}}}, {false, true}};
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode(sample), "")),
            "080310ac0219000000000000e03f28003204120268693a003a0608011202010042020001");
}

struct Released {
  struct Part {
    std::string name;
  };
  std::vector<Part> parts;
  int count = 7;
};

struct Later {
  struct Part {
    std::string name;
    std::optional<double> gain;
  };
  std::vector<Part> parts;
  int count = 7;
  Sample extra;
  int limit = 9;
};

TEST(Codec, AnEarlierReleaseSkipsMembersThatALaterOneHasAdded) {
  const auto read = decode<Released>(encode(Later{{{"a", 0.5}, {"b", 1}}, 3, {.wide = 4}, 5})).value();
  ASSERT_EQ(read.parts.size(), 2);
  EXPECT_EQ(read.parts[1].name, "b");
  EXPECT_EQ(read.count, 3);
}

TEST(Codec, AMissingMemberIsZeroWhateverItsInitialiser) {
  const auto read = decode<Later>(encode(Released{{{"a"}}, 0})).value();
  EXPECT_EQ(read.parts.at(0).name, "a");
  EXPECT_FALSE(read.parts[0].gain);
  EXPECT_EQ(read.count, 0);
  EXPECT_EQ(read.extra, Sample{});
  EXPECT_EQ(read.limit, 0);
}

TEST(Codec, AChoiceThatOnlyALaterReleaseKnowsIsRefused) {
  using Known = std::variant<int, std::string>;
  using More = std::variant<int, std::string, bool>;
  EXPECT_EQ(decode<std::vector<Known>>(encode(std::vector<More>{0, ""})), (std::vector<Known>{0, ""}));
  EXPECT_FALSE(decode<std::vector<Known>>(encode(std::vector<More>{0, false})));
}

TEST(Codec, EmptyListsAndOptionalsKeepTheirPlacesInsideOthers) {
  using Nested = std::vector<std::optional<std::vector<std::vector<int>>>>;
  const Nested nested{std::nullopt, std::vector<std::vector<int>>{}, std::vector<std::vector<int>>{{}, {0}}};
  EXPECT_EQ(decode<Nested>(encode(nested)), nested);
}

TEST(Codec, RefusesWhatDoesNotFitItsType) {
  EXPECT_FALSE(decode<bool>(encode(2U)));
  EXPECT_FALSE(decode<std::uint8_t>(encode(256U)));
  EXPECT_FALSE(decode<std::int8_t>(encode(128)));
  EXPECT_FALSE(decode<int>(encode(std::string("1"))));
  EXPECT_FALSE(decode<std::string>(encode(1)));
  EXPECT_FALSE((decode<std::array<std::uint8_t, 2>>(encode(Buffer{1, 2, 3}))));
  EXPECT_EQ(decode<std::int8_t>(encode(-128)), -128);
  EXPECT_EQ(decode<std::uint64_t>(encode(~std::uint64_t{0})), ~std::uint64_t{0});
}

TEST(Codec, RefusesAFieldThatIsCutShort) {
  Buffer bytes = encode(std::string("text"));
  bytes.pop_back();
  EXPECT_FALSE(decode<std::string>(bytes));
}

TEST(Codec, ASmallMessageCannotFillTheMemory) {
  using Large = std::array<std::uint8_t, 1 << 16>;
  const auto empty_items = [](std::size_t count) { return encode(std::vector<std::optional<Large>>(count)); };
  const Buffer hundred = empty_items(100);
  Buffer many;
  for (int copy = 0; copy < 50; ++copy) many.insert(many.end(), hundred.begin(), hundred.end());
  EXPECT_TRUE(decode<std::vector<std::optional<Large>>>(hundred));
  EXPECT_FALSE(decode<std::vector<std::optional<Large>>>(many));
}

}  // namespace
}  // namespace framelock
