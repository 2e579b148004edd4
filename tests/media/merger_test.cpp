#include "media/merger.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "media/encryptor.h"
#include "media/pictures.h"

namespace framelock {
namespace {

constexpr Id kVenue{10};
constexpr Id kCamera{20};
constexpr std::size_t kSymbolBytes = 512;
constexpr std::size_t kSliced = 8;

class Merging : public testing::Test {
 protected:
  /// Each version has a session of its own, as after a restart.
  static std::vector<Buffer> packets_of(FrameNumber frame, Bytes bytes, std::uint32_t version = 1) {
    Encryptor encryptor(Bundle{}, kVenue, version);
    PacketHeader header = PacketHeader::of(PacketKind::kSource, kCamera, frame);
    header.frame_bytes = bytes.size();
    header.version = version;
    std::vector<Buffer> packets;
    const GrainPtr picture = picture_of(test_pool(kSymbolBytes), bytes);
    for (const std::uint8_t* symbol : picture->symbols) {
      encryptor.begin(header, {});
      encryptor.add(packets.size(), {symbol, payload_bytes(bytes.size(), kSymbolBytes)});
      const Bytes packet = encryptor.batch(kLan, {}).bytes;
      packets.emplace_back(packet.begin(), packet.end());
    }
    return packets;
  }

  /// The first `kSliced` of them leave before the frame is whole.
  static std::vector<Buffer> scan_of(Bytes bytes, std::uint32_t version, Session session, std::uint8_t scan) {
    Encryptor encryptor(Bundle{}, kVenue, session);
    PacketHeader header = PacketHeader::of(PacketKind::kSource, kCamera, 100);
    header.scan = scan;
    std::vector<Buffer> packets;
    const GrainPtr picture = picture_of(test_pool(kSymbolBytes), bytes);
    for (const std::uint8_t* symbol : picture->symbols) {
      header.frame_bytes = packets.size() < kSliced ? 0 : bytes.size();
      header.version = packets.size() < kSliced ? 0 : version;
      encryptor.begin(header, {});
      encryptor.add(packets.size(), {symbol, kSymbolBytes});
      const Bytes packet = encryptor.batch(kLan, {}).bytes;
      packets.emplace_back(packet.begin(), packet.end());
    }
    return packets;
  }

  void take(const std::vector<Buffer>& packets) {
    for (const Buffer& bytes : packets) {
      if (const auto packet = Packet::parse(bytes)) merger.take({}, PacketRun(*packet), window);
    }
  }
  Buffer merged(FrameNumber frame) {
    const FrameSlot* slot = merger.find(kCamera, frame);
    return bytes_of(slot != nullptr ? slot->grain() : nullptr);
  }
  void sweep(bool all_done = false) {
    merger.sweep(window, [&](Id /*flow*/, FrameSlot& /*slot*/) { return all_done; });
  }

  const Buffer original = noise(5000, 1);
  const std::vector<Buffer> packets = packets_of(100, original);
  FrameWindow window{95, 105};
  std::shared_ptr<SymbolPool> pool = test_pool(kSymbolBytes, 256 << 10);
  Decryptor decryptor{Bundle{}};
  Counters counters;
  Merger merger{pool, decryptor, counters};
};

RC_GTEST_FIXTURE_PROP(Merging, SlicesJoinTheirOwnPictureAndNoOtherInAnyOrder,
                      (bool has_restarted, std::uint32_t seed)) {
  // A gateway began another picture under this number, and never finished it.
  std::vector<Buffer> mixed = scan_of(noise(5000, 2), 2, 1, 1);
  mixed.resize(kSliced);
  for (int copy = 0; copy < 2; ++copy)
    std::ranges::copy(scan_of(original, 1, has_restarted ? 2 : 1, has_restarted ? 1 : 2),
                      std::back_inserter(mixed));
  std::ranges::shuffle(mixed, std::mt19937(seed));
  take(mixed);
  RC_ASSERT(merged(100) == original);
}

TEST_F(Merging, ASecondMergerSharesWhatTheFirstHasDecryptedAndOutlivesIt) {
  Merger second{pool, decryptor, counters};
  for (const Buffer& bytes : packets) {
    PacketRun run(*Packet::parse(bytes));
    // The first misses one, which the second decrypts for itself.
    if (run.header.index != 2) {
      const auto [slot, gained] = merger.take({}, run, window);
      run.taken_by = &*slot->assembly;
      run.taken = gained;
    }
    second.take({}, run, window);
  }
  const GrainPtr shared = second.find(kCamera, 100)->grain();
  ASSERT_NE(shared, nullptr);
  EXPECT_EQ(shared->symbols[0], merger.find(kCamera, 100)->assembly->snapshot()->symbols[0]);
  sweep(true);
  take(packets_of(101, noise(5000, 2)));
  EXPECT_EQ(bytes_of(shared), original);
}

TEST_F(Merging, SlicesThatNoAuthenticPacketNamesFillNoHoleAndAreLetGo) {
  std::vector<Buffer> scan = scan_of(original, 1, 1, 1);
  scan.pop_back();
  scan.back().back() ^= 1;
  take(scan);
  take({packets.begin() + 1, packets.end()});
  EXPECT_TRUE(merged(100).empty());
  window = {101, 111};
  sweep();
  EXPECT_EQ(pool->used_bytes(), 0U);
}

TEST_F(Merging, OneVenueCannotSpendAnothersMemory) {
  for (const std::size_t claimed_bytes : {20'000, 1'000'000}) {
    for (FrameNumber frame = window.first; frame <= window.last; ++frame) {
      for (const Buffer& bytes : packets_of(frame, noise(claimed_bytes, 2)))
        merger.take({}, PacketRun(*Packet::parse(bytes)), window, Id{99});
    }
    EXPECT_GT(pool->refusals(), 0);
    Merger others{pool, decryptor, counters};
    for (const Buffer& bytes : packets) others.take({}, PacketRun(*Packet::parse(bytes)), window, kVenue);
    ASSERT_NE(others.find(kCamera, 100), nullptr);
    EXPECT_EQ(bytes_of(others.find(kCamera, 100)->grain()), original);
    sweep(true);
    window = {window.first - 5, window.last + 10};
  }
}

RC_GTEST_FIXTURE_PROP(Merging, TheFirstCopyWinsInAnyOrder, (std::uint64_t seed)) {
  std::vector<Buffer> all;
  for (int path = 0; path < 4; ++path) all.insert(all.end(), packets.begin(), packets.end());
  std::shuffle(all.begin(), all.end(), std::mt19937_64(seed));
  take(all);
  RC_ASSERT(merged(100) == original);
  RC_ASSERT(counters[Count::kPacketsMerged] == packets.size());
  RC_ASSERT(counters[Count::kCopies] == 3 * packets.size());
  RC_ASSERT(counters[Count::kFramesMerged] == 1U);
}

TEST_F(Merging, AShortFrameIsPaddedWithZerosWhateverThePoolHeldBefore) {
  take(packets);
  sweep(true);
  const Buffer short_frame = noise(40, 2);
  take(packets_of(101, short_frame));
  ASSERT_EQ(merged(101), short_frame);
  const Bytes symbol(merger.find(kCamera, 101)->grain()->symbols[0], kSymbolBytes);
  EXPECT_EQ(std::ranges::count(symbol.subspan(40), 0), kSymbolBytes - 40);
}

TEST_F(Merging, ABatchIsTakenRunByRunAndADamagedPacketCostsOnlyItself) {
  take({packets[4]});
  std::vector<Buffer> all = packets;
  std::ranges::copy(packets_of(101, noise(1000, 2), 2), std::back_inserter(all));
  all[0].back() ^= 1;
  all[7].front() ^= 1;
  Buffer bytes;
  for (const Buffer& packet : all) bytes.insert(bytes.end(), packet.begin(), packet.end());
  std::vector<PacketSet> gains;
  const std::size_t malformed = for_each_run({kLan, {}, bytes, all[0].size()}, [&](const PacketRun& run) {
    gains.push_back(merger.take({}, run, window).gained);
  });
  EXPECT_EQ(malformed, 1);
  EXPECT_EQ(gains, (std::vector<PacketSet>{0b1101110, 0b11, 0b11}));
  EXPECT_EQ(merged(101), noise(1000, 2));
  take({packets[0], packets[7]});
  EXPECT_EQ(merged(100), original);
}

TEST_F(Merging, OneTwinsDataAndTheOthersParityCombineThoughTheirKeysDiffer) {
  const GrainPtr picture = picture_of(pool, original);
  const Shape shape(original.size(), kSymbolBytes);
  const Rows half = first_rows(shape.data_rows / 2);
  const Rows parity = first_rows(shape.data_rows - count_rows(half)) << shape.data_rows;
  SymbolTable table = picture->symbols;
  Symbols store(pool);
  ASSERT_TRUE(add_parity(shape, parity, table, store));
  PacketHeader header = PacketHeader::of(PacketKind::kSource, kCamera, 100);
  header.frame_bytes = original.size();
  for (const auto& [gateway, rows] : {std::pair(Id{10}, half), {Id{11}, parity}}) {
    Encryptor encryptor(Bundle{}.derive(edge_key(gateway)).value(), gateway, 2);
    encryptor.begin(header, {});
    for (const std::uint32_t index : shape.indexes(rows)) encryptor.add(index, {table[index], kSymbolBytes});
    for_each_run(encryptor.batch(1, {}), [&](const PacketRun& run) { merger.take({}, run, window); });
    EXPECT_EQ(merger.rebuild(*merger.find(kCamera, 100)), rows == parity);
  }
  EXPECT_EQ(merged(100), original);
}

TEST_F(Merging, OnlyTheHeaderOfTheLastAuthenticPacketIsBelievedUnread) {
  take({packets[0]});
  const PacketHeader last = Packet::parse(packets[0])->header;
  for (std::size_t bit = 8; bit < 8 * sizeof(PacketHeader); ++bit) {
    Buffer forged = packets[0];
    forged[bit / 8] ^= 1 << bit % 8;
    const PacketRun run(*Packet::parse(forged));
    EXPECT_EQ(decryptor.is_authentic(run),
              run.header.counter != last.counter || run.header.index != last.index)
        << bit;
    EXPECT_FALSE(decryptor.is_authentic(run[0]));
  }
}

TEST_F(Merging, ACopyIsDroppedBeforeItIsDecrypted) {
  Buffer spoilt = packets[0];
  spoilt.back() ^= 1;
  take({packets[0], spoilt});
  EXPECT_EQ(counters[Count::kCopies], 1);
  EXPECT_EQ(counters[Count::kForged], 0);
}

TEST_F(Merging, NoPacketWithAnyBitChangedTouchesAnything) {
  for (const Buffer& packet : packets) {
    const std::size_t used = pool->used_bytes();
    const std::uint64_t taken = counters[Count::kPacketsMerged];
    for (std::size_t bit = 0; bit < 8 * packet.size(); ++bit) {
      Buffer forged = packet;
      forged[bit / 8] ^= 1 << bit % 8;
      take({forged});
    }
    EXPECT_EQ(counters[Count::kPacketsMerged], taken);
    EXPECT_EQ(pool->used_bytes(), used);
    take({packet});
  }
  EXPECT_EQ(merged(100), original);
}

RC_GTEST_FIXTURE_PROP(Merging, TwoVersionsAreNeverMixed, (std::uint64_t seed)) {
  const Buffer remade = noise(original.size(), 2);
  std::vector<Buffer> all = packets_of(100, remade, 2);
  all.insert(all.end(), packets.begin(), packets.end());
  std::shuffle(all.begin(), all.end(), std::mt19937_64(seed));
  const auto is_remade = [](const Buffer& packet) { return Packet::parse(packet)->header.version == 2; };
  const auto before_remade = static_cast<std::size_t>(std::ranges::find_if(all, is_remade) - all.begin());
  const bool was_whole = before_remade == packets.size();
  take(all);
  // Every router turns to the same one, whichever it began with.
  RC_ASSERT(merged(100) == (was_whole ? original : remade));
  RC_ASSERT(counters[Count::kOtherVersion] == packets.size() - (was_whole ? 0 : before_remade));
}

TEST_F(Merging, AWholeFrameGivesWayToNoOtherVersion) {
  take(packets);
  take(packets_of(100, noise(original.size(), 2), 2));
  EXPECT_EQ(merged(100), original);
}

TEST_F(Merging, ASlotThatIsUsedAgainShowsNothingOfItsPast) {
  for (FrameNumber frame = 100; frame < 300; ++frame) {
    window = {frame - 5 - frame / 50, frame + 5};  // It widens, so the ring grows.
    if (frame % 40 < 20) sweep();
    auto own = packets_of(frame, noise(2000, frame));
    if (frame % 3 == 0) own.pop_back();
    take(own);
    for (FrameNumber held = std::max<FrameNumber>(100, frame - 5); held <= frame + 5; ++held)
      ASSERT_EQ(merged(held), held % 3 == 0 || held > frame ? Buffer() : noise(2000, held)) << held;
  }
}

TEST_F(Merging, NothingOpensAFrameThatIsClosedOrOutsideTheWindow) {
  take(packets);
  sweep(true);
  for (const FrameNumber frame : {94, 100, 106}) take(packets_of(frame, original));
  EXPECT_EQ(counters[Count::kUntimely], 3 * packets.size());
  EXPECT_EQ(pool->used_bytes(), 0);
}

TEST_F(Merging, AFullPoolCostsFramesOnlyWhileItIsFull) {
  take(packets_of(95, noise(300 << 10, 1)));
  take(packets);
  EXPECT_EQ(counters[Count::kFramesMerged], 0);
  EXPECT_GT(pool->refusals(), 0);
  ++window.first;
  sweep();
  take(packets);
  EXPECT_EQ(merged(100), original);
}

}  // namespace
}  // namespace framelock
