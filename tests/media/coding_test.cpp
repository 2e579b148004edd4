// How a frame is laid out, coded, put together again, asked for and joined to others.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cstring>

#include "media/assembly.h"
#include "media/nack.h"
#include "media/packet.h"
#include "media/parity_transform.h"
#include "media/pictures.h"
#include "wire/codec.h"
#include "wire/packed.h"

namespace framelock {
namespace {

std::size_t symbol_bytes_at(int mtu) { return symbol_bytes(Show{.mtu = mtu}); }

/// Each power of two is as likely as any other.
std::size_t draw_bytes(int most_bits) {
  const auto any = [](auto low, auto high) { return *rc::gen::resize(100, rc::gen::inRange(low, high)); };
  return any(std::size_t{1}, (std::size_t{1} << any(0, most_bits + 1)) + 1);
}

/// `count` of the first `among` rows, at random.
Rows draw_rows(std::mt19937_64& random, std::uint32_t count, std::uint32_t among = kMaxRows) {
  Rows rows = 0;
  while (count_rows(rows) < count) rows |= Rows{1} << random() % among;
  return rows;
}

/// A frame with all its parity, and an assembly to give it to.
struct Coded {
  std::shared_ptr<SymbolPool> pool;
  Buffer bytes;
  GrainPtr picture = picture_of(pool, bytes);
  Shape shape{bytes.size(), pool->symbol_bytes()};
  SymbolTable table = picture->symbols;
  Symbols parity{pool};
  Assembly assembly{std::make_shared<Symbols>(pool), bytes.size(), 1};

  Coded(std::size_t size, int mtu) : pool(test_pool(symbol_bytes_at(mtu))), bytes(noise(size, size)) {
    EXPECT_TRUE(add_parity(shape, first_rows(kMaxRows), table, parity));
  }
  void give(std::uint32_t index) {
    if (!shape.is_valid(index) || !assembly.needs(index)) return;
    std::uint8_t* symbol = assembly.store().add();
    std::memcpy(symbol, table[index], pool->symbol_bytes());
    assembly.put(index, symbol);
  }
  void give(std::uint32_t block, Rows rows) {
    for_each_row(rows, [&](std::uint32_t row) { give(shape.index(row, block)); });
  }
  bool rebuilds() {
    assembly.rebuild();
    return bytes_of(assembly.grain()) == bytes;
  }
  bool rebuilds_from_any_rows(std::uint64_t seed) {
    std::mt19937_64 random(seed);
    for (std::uint32_t block = 0; block < shape.blocks; ++block) {
      const std::uint32_t among = random() % 2 == 0 ? kMaxRows : shape.data_rows + 2;
      give(block, draw_rows(random, shape.data_rows, among));
    }
    return rebuilds();
  }
};

RC_GTEST_PROP(Shape, DataRowsHoldEachSymbolOnceWithLessThanARowOfPadding, ()) {
  const Shape shape(draw_bytes(24), symbol_bytes_at(*rc::gen::inRange(576, 9001)));
  const auto indexes = shape.indexes(first_rows(shape.data_rows));
  RC_ASSERT(indexes.size() == shape.symbols && indexes.back() == shape.symbols - 1);
  RC_ASSERT(shape.data_rows <= Shape::kMaxDataRows);
  RC_ASSERT(shape.data_rows * shape.blocks - shape.symbols < shape.blocks);
  RC_ASSERT(shape.is_valid(shape.index(kMaxRows, 0) - 1) && !shape.is_valid(shape.index(kMaxRows, 0)));
}

// Machines with and without GFNI decode each other's parity.
RC_GTEST_PROP(GaloisMatrix, EveryEngineGivesTheSameBytesAndWritesNoOthers, (std::uint64_t seed)) {
  const std::size_t rows = 1 + seed % kMaxRows;
  const std::size_t columns = 1 + seed / kMaxRows % Shape::kMaxDataRows;
  const std::size_t bytes = draw_bytes(13);
  const Buffer sources = noise(columns * bytes, seed);
  const auto product_by = [&](GaloisMatrix::Engine engine) {
    Buffer results(rows * (bytes + 1), 0x55);
    GaloisMatrix::Operands operands{};
    for (std::size_t at = 0; at < columns; ++at) operands.sources.at(at) = &sources[at * bytes];
    for (std::size_t at = 0; at < rows; ++at) operands.results.at(at) = &results[at * (bytes + 1)];
    GaloisMatrix(noise(rows * columns, seed + 1), columns, engine).multiply(operands, bytes, operands);
    return results;
  };
  RC_ASSERT(product_by(GaloisMatrix::quickest_engine()) == product_by(GaloisMatrix::Engine::kIsal));
}

RC_GTEST_PROP(ParityTransform, GivesTheSameBytesAsTheMatrixAndWritesNoOthers, (std::uint64_t seed)) {
  std::mt19937_64 random(seed);
  const std::size_t columns = 1 + random() % Shape::kMaxDataRows;
  const Rows parity = (random() & first_rows(1 + random() % (kMaxRows - 1))) | Rows{1} << random() % 63;
  const std::size_t rows = count_rows(parity);
  const std::size_t bytes = 31 + draw_bytes(13);
  if (!ParityTransform::is_possible(bytes)) return;
  const Buffer sources = noise(columns * bytes, seed);
  const auto product_by = [&](const auto& matrix) {
    Buffer results(rows * (bytes + 1), 0x55);
    GaloisMatrix::Operands operands{};
    for (std::size_t at = 0; at < columns; ++at) operands.sources.at(at) = &sources[at * bytes];
    for (std::size_t at = 0; at < rows; ++at) operands.results.at(at) = &results[at * (bytes + 1)];
    matrix.multiply(operands, bytes, operands);
    return results;
  };
  Buffer coefficients;
  for_each_row(parity, [&](std::uint32_t row) {
    for (std::uint32_t at = 0; at < columns; ++at) coefficients.push_back(parity_coefficient(row, at));
  });
  RC_ASSERT(product_by(ParityTransform(parity, columns)) == product_by(GaloisMatrix(coefficients, columns)));
}

RC_GTEST_PROP(Erasure, AnyRowsOfEachBlockRebuildTheFrame, (std::uint64_t seed)) {
  RC_ASSERT(Coded(draw_bytes(20), *rc::gen::inRange(576, 9001)).rebuilds_from_any_rows(seed));
}

TEST(Erasure, SoTheyDoAtTheLimitsOfSizeAndMtu) {
  for (const int mtu : {576, 1500, 9000}) {
    const std::size_t block = Shape::kMaxDataRows * symbol_bytes_at(mtu);
    for (const std::size_t size : {std::size_t{1}, block, block + 1, kMaxFrameBytes})
      EXPECT_TRUE(Coded(size, mtu).rebuilds_from_any_rows(size)) << size << " bytes at " << mtu;
  }
}

RC_GTEST_PROP(Nack, AreFilledByTheFewestSymbolsEvenInParts, (std::uint64_t seed)) {
  Coded frame(draw_bytes(20), 576);
  const Shape& shape = frame.shape;
  std::mt19937_64 random(seed);
  std::size_t lacking = 0;
  for (std::uint32_t block = 0; block < shape.blocks; ++block) {
    frame.give(block, draw_rows(random, random() % shape.data_rows));
    lacking += shape.data_rows - count_rows(frame.assembly.held()[block]);
  }
  RC_ASSERT(lacking == 0U || !frame.rebuilds());

  const Nack nack{Id{~0U}, FrameNumber{1} << 47, ~0U, 0, frame.assembly.held()};
  const auto offer = [&](std::uint32_t /*block*/) { return draw_rows(random, 2 * shape.data_rows); };
  std::size_t sent = 0;
  for (const Nack& part : nack.split(symbol_bytes_at(576))) {
    RC_ASSERT(pack(part).size() <= symbol_bytes_at(576));
    RC_ASSERT(part.fill(shape, 2, offer).empty());
    for (const std::uint32_t index : part.fill(shape, nack.version, offer)) {
      frame.give(index);
      ++sent;
    }
  }
  RC_ASSERT(sent == lacking);
  RC_ASSERT(frame.rebuilds());
}

TEST(Nack, WithNothingHeldAskForAllTheDataOfAnyVersion) {
  const Shape shape(25'000, 1000);
  const auto parts = Nack{}.split(500);
  ASSERT_EQ(parts.size(), 1);
  EXPECT_EQ(parts[0].fill(shape, 7, [](std::uint32_t /*block*/) { return ~Rows{0}; }),
            shape.indexes(first_rows(shape.data_rows)));
}

RC_GTEST_PROP(Layers, ComeBackFromAnOutputFrameWhoseVersionTellsOfThemAll, ()) {
  const auto pool = test_pool(symbol_bytes_at(576));
  std::vector<GrainPtr> layers(*rc::gen::inRange<std::size_t>(1, kMaxLayers + 1));
  for (GrainPtr& layer : layers) layer = picture_of(pool, noise(draw_bytes(14), draw_bytes(30)));
  const GrainPtr joined = join_layers(layers, 0);

  const auto split = split_layers(picture_of(pool, bytes_of(joined)));
  RC_ASSERT(std::ranges::equal(split, layers, {}, bytes_of, bytes_of));
  RC_ASSERT(join_layers(split, 0)->version == joined->version);
  RC_ASSERT(join_layers(layers, 1)->version != joined->version);
  layers.back() = picture_of(pool, bytes_of(layers.back()), 2);
  RC_ASSERT(join_layers(layers, 0)->version != joined->version);
}

TEST(Layers, SmallOnesShareOnePacketWithTheirList) {
  const auto pool = test_pool(1388);
  const GrainPtr joined = join_layers({picture_of(pool, noise(625, 1)), picture_of(pool, noise(625, 2))}, 0);
  EXPECT_EQ(joined->symbols.size(), 1);
  EXPECT_LT(joined->bytes, 1300);
}

TEST(Layers, AListThatClaimsMoreThanThereIsGivesNone) {
  const auto pool = test_pool(500);
  Buffer bytes = bytes_of(join_layers({picture_of(pool, noise(1200, 1))}, 0));
  bytes.resize(1500);
  EXPECT_TRUE(split_layers(picture_of(pool, bytes)).empty());
}

TEST(Pool, RefusesAtItsLimitAndIsWholeAgainAfterwards) {
  const auto pool = test_pool(1024, 64 << 10);
  GrainPtr held = picture_of(pool, Buffer(48 << 10));
  EXPECT_EQ(picture_of(pool, Buffer(32 << 10)), nullptr);
  EXPECT_EQ(pool->refusals(), 1);
  EXPECT_EQ(pool->used_bytes(), 48 << 10);
  held.reset();
  EXPECT_EQ(pool->used_bytes(), 0);
  EXPECT_NE(picture_of(pool, Buffer(64 << 10)), nullptr);
}

}  // namespace
}  // namespace framelock
