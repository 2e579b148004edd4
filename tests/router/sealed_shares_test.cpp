#include "router/sealed_shares.h"

#include <gtest/gtest.h>

#include "media/encryptor.h"
#include "media/pictures.h"

namespace framelock {
namespace {

constexpr Id kVenue{10};
constexpr Id kCamera{20};
constexpr FrameNumber kFrame = 100;
constexpr std::size_t kSymbolBytes = 512;
constexpr std::size_t kPacketBytes = kSymbolBytes + kPacketOverhead;
constexpr std::uint32_t kBlocks = 10;
constexpr std::uint32_t kDataRows = 12;

class Sealing : public testing::Test {
 protected:
  using Sealed = SealedShares::Sealed;

  Sealing() {
    shares.choose = [this](MonoTime, Id, FrameNumber) { return sealed; };
    shares.on_whole = [this](Id, const FrameSlot&) { ++told_whole; };
  }

  /// One batch, of a picture that is drawn from its version.
  Buffer row(std::uint32_t number, std::uint32_t version = 1) {
    const GrainPtr picture = picture_of(venue_pool, bytes_of_version(version));
    SymbolTable table = picture->symbols;
    Symbols parity(venue_pool);
    EXPECT_TRUE(number < kDataRows || add_parity(shape, Rows{1} << number, table, parity));
    PacketHeader header = PacketHeader::of(PacketKind::kSource, kCamera, kFrame);
    header.frame_bytes = picture->bytes;
    header.version = version;
    encryptor.begin(header, {});
    for (const std::uint32_t index : shape.indexes(Rows{1} << number))
      encryptor.add(index, {table[index], kSymbolBytes});
    const Bytes batch = encryptor.batch(1, {}).bytes;
    return {batch.begin(), batch.end()};
  }
  static Buffer bytes_of_version(std::uint32_t version) { return noise(kBytes, version); }
  static Buffer corrupted(Buffer batch, std::size_t packet) {
    batch.at(packet * kPacketBytes + sizeof(PacketHeader)) ^= 1;
    return batch;
  }

  /// Returns how many packets it gained.
  int take(const Buffer& batch) {
    int gained = 0;
    for_each_run({1, {}, batch, kPacketBytes}, [&](const PacketRun& run) {
      gained += std::popcount(shares.take({}, run, window, {}).gained);
    });
    return gained;
  }
  void take_rows(std::uint32_t first, std::uint32_t end, std::uint32_t version = 1) {
    for (std::uint32_t number = first; number < end; ++number) take(row(number, version));
  }
  FrameSlot& slot() { return *merger.find(kCamera, kFrame); }
  std::uint64_t opened() const { return counters[Count::kPacketsMerged]; }

  static constexpr std::size_t kBytes = kSymbolBytes * kBlocks * kDataRows;
  const Shape shape{kBytes, kSymbolBytes};
  const FrameWindow window{95, 105};
  Sealed sealed = Sealed::kAll;
  int told_whole = 0;
  std::shared_ptr<SymbolPool> venue_pool = test_pool(kSymbolBytes);
  std::shared_ptr<SymbolPool> pool = test_pool(kSymbolBytes);
  Encryptor encryptor{Bundle{}, kVenue, 1};
  Decryptor decryptor{Bundle{}};
  Counters counters;
  Merger merger{pool, decryptor, counters};
  SealedShares shares{merger, pool, decryptor, counters};
};

TEST_F(Sealing, OpensOnePacketOfEachRunUntilTheFrameIsWanted) {
  take_rows(0, kDataRows + 2);
  EXPECT_EQ(opened(), kDataRows);
  EXPECT_FALSE(slot().assembly->has_enough());
  EXPECT_EQ(shares.rows_come(kCamera, slot()).back(), first_rows(kDataRows + 2));

  shares.open(kCamera, kFrame);
  EXPECT_EQ(bytes_of(slot().grain()), bytes_of_version(1));
  EXPECT_EQ(opened(), shape.symbols) << "parity was opened for nothing";
  EXPECT_EQ(told_whole, 1);
}

// A worker that is behind wants a frame before it has read any of it.
TEST_F(Sealing, OpensAsItComesAFrameThatWasWantedFirst) {
  shares.open(kCamera, kFrame);
  take_rows(0, kDataRows);
  EXPECT_EQ(counters[Count::kPacketsKeptSealed], 0);
  EXPECT_EQ(opened(), shape.symbols);
}

TEST_F(Sealing, OpensDataAsItComesIfOnlyParityMayWait) {
  sealed = Sealed::kParity;
  take_rows(kDataRows, kDataRows + 2);
  EXPECT_EQ(opened(), 2);
  take_rows(0, kDataRows);
  EXPECT_EQ(bytes_of(slot().grain()), bytes_of_version(1));
}

TEST_F(Sealing, AFalsePacketIsALossAndStandsInForNoOtherCopy) {
  take(corrupted(row(0), 4));
  take(corrupted(row(1), 5));
  EXPECT_EQ(take(row(0)), 0) << "a second copy would be pushed again";
  take_rows(2, kDataRows);
  shares.open(kCamera, kFrame);
  EXPECT_EQ(slot().assembly->held()[4], first_rows(kDataRows));
  EXPECT_EQ(slot().assembly->held()[5], first_rows(kDataRows) & ~Rows{2});
  EXPECT_EQ(shares.rows_come(kCamera, slot()), slot().assembly->held());

  take(row(kDataRows));  // From now on each is opened as it comes.
  ASSERT_TRUE(merger.rebuild(slot()));
  EXPECT_EQ(bytes_of(slot().grain()), bytes_of_version(1));
}

TEST_F(Sealing, KeepsNothingOfARunForWhichNoPacketVouches) {
  Buffer forged = row(1);
  for (std::size_t packet = 0; packet < kBlocks; ++packet) forged = corrupted(std::move(forged), packet);
  EXPECT_EQ(take(forged), 0);
  EXPECT_EQ(merger.find(kCamera, kFrame), nullptr);
  take(row(0));
  EXPECT_EQ(take(forged), 0);
  EXPECT_EQ(counters[Count::kPacketsKeptSealed], kBlocks - 1);
  EXPECT_EQ(counters[Count::kForged], 2 * kBlocks);
}

TEST_F(Sealing, AFalseFirstPacketCostsOnlyItself) {
  EXPECT_EQ(take(corrupted(row(0), 0)), kBlocks - 1);
  EXPECT_EQ(take(corrupted(row(1), 0)), kBlocks - 1);
  shares.open(kCamera, kFrame);
  EXPECT_EQ(opened(), 2 * (kBlocks - 1));
}

TEST_F(Sealing, OpensForANeighbourOnlyWhatAnswersIt) {
  take_rows(kDataRows, kDataRows + 4);
  Nack nack{kCamera, kFrame, 1, 0, std::vector<Rows>(kBlocks, first_rows(kDataRows))};
  nack.held[3] &= ~Rows{0b11};
  const std::uint64_t before = opened();
  shares.open_for(nack);
  EXPECT_EQ(opened() - before, 2);
  EXPECT_EQ(nack.fill(shape, 1, [&](std::uint32_t block) { return slot().assembly->held()[block]; }),
            (std::vector{shape.index(kDataRows, 3), shape.index(kDataRows + 1, 3)}));
}

TEST_F(Sealing, FollowsTheMergerToATwinsOtherPicture) {
  take_rows(0, 6, 1);
  take_rows(0, kDataRows, 2);
  take_rows(6, kDataRows, 1);
  shares.open(kCamera, kFrame);
  EXPECT_EQ(bytes_of(slot().grain()), bytes_of_version(2));
}

TEST_F(Sealing, ReplaysCannotFillThePool) {
  const Buffer batch = row(0);
  for (int replay = 0; replay < 1000; ++replay) {
    take(batch);
    ASSERT_LT(pool->used_bytes(), 5 * kBytes);
  }
  EXPECT_EQ(opened(), kBlocks);
}

TEST_F(Sealing, GivesItsMemoryBackAsTheWindowMovesOn) {
  take_rows(0, kDataRows);
  const FrameWindow later{kFrame + 1, kFrame + 10};
  merger.sweep(later, [](Id, FrameSlot&) { return false; });
  shares.keep_only(later);
  EXPECT_EQ(pool->used_bytes(), 0);
}

}  // namespace
}  // namespace framelock
