// Pictures that stay in their packets, and packets that come in batches.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <xxhash.h>

#include "rtp/formats/media_clock.h"
#include "rtp/venue.h"

namespace framelock::rtp {
namespace {

/// Holds each picture, unread, as a gateway's worker does.
struct Keeper {
  Keeper(const VideoFormat& format, std::size_t pool_bytes)
      : pool(std::make_shared<SymbolPool>(1388, 0, pool_bytes)),
        input("v1/cam1", Input::Use::kPicture, {.format = format}, {},
              [this](const Picture& picture) { kept[picture.frame] = picture.pieces; }) {
    input.keep_packets_in(pool);
  }

  /// In the longest batches that GRO could make.
  void receive(FrameNumber frame, const Datagrams& datagrams) {
    now = timebase.mono(Rate().capture(frame) + Venue::kLatency);
    for (auto next = datagrams.begin(); next != datagrams.end();) {
      const std::size_t size = next->size();
      Buffer batch;
      while (next != datagrams.end() && batch.size() % size == 0 && next->size() <= size)
        append(batch, *next++);
      input.receive(now, timebase, {kLan, kEncoder, batch, size}, 0);
    }
  }

  std::shared_ptr<SymbolPool> pool;
  Timebase timebase{.locked = true, .lock = 1};
  MonoTime now;
  std::map<FrameNumber, Pieces> kept;
  Input input;
};

TEST(KeptPackets, OutlastLaterFramesAndGoBackToThePool) {
  for (const VideoFormat& format : {kXs, kJpeg, kRaw}) {
    Keeper keeper(format, 16 << 20);
    for (FrameNumber frame = kToday; frame < kToday + 20; ++frame)
      keeper.receive(frame, Recorder(format).play(frame, {noise_picture(format, frame, 70'000)}));
    ASSERT_EQ(keeper.kept.size(), 20U);
    for (const auto& [frame, pieces] : keeper.kept) {
      const Buffer picture = noise_picture(format, frame, 70'000);
      EXPECT_EQ(pieces.copy(), picture);
      // A twin's version of the picture must be the same, however its packets were cut.
      EXPECT_EQ(pieces.checksum(), static_cast<std::uint32_t>(XXH3_64bits(picture.data(), picture.size())));
    }
    const std::size_t used = keeper.pool->used_bytes();
    keeper.kept.clear();
    EXPECT_GT(used, 0U);
    EXPECT_LE(keeper.pool->used_bytes(), used / 20);
  }
}

TEST(KeptPackets, AFullPoolCostsWholeFramesUntilItHasRoom) {
  Keeper keeper(kXs, 1 << 20);
  const auto send = [&](FrameNumber frame) {
    keeper.receive(frame, Recorder(kXs).play(frame, {noise_picture(kXs, frame, 300'000)}));
  };
  for (FrameNumber frame = kToday; frame < kToday + 8; ++frame) send(frame);
  EXPECT_EQ(keeper.kept.size(), 3U);
  EXPECT_GT(keeper.pool->refusals(), 0U);
  keeper.kept.clear();
  send(kToday + 8);
  ASSERT_EQ(keeper.kept.size(), 1U);
  EXPECT_EQ(keeper.kept.at(kToday + 8).copy(), noise_picture(kXs, kToday + 8, 300'000));
}

TEST(KeptPackets, MayBeLargerThanAPageOfThePool) {
  Keeper keeper(kXs, 1 << 20);
  const Buffer picture = noise_picture(kXs, 1, 60'000);
  Buffer payload{0xa0, 0, 0, 0};
  append(payload, picture);
  keeper.receive(kToday, Packer().frame({payload}, timestamp_of({}, kToday)));
  EXPECT_EQ(keeper.kept[kToday].copy(), picture);
}

RC_GTEST_PROP(KeptPackets, ComeToTheSameInBatchesAsOneByOne, (std::uint32_t seed)) {
  std::mt19937 random(seed);
  Keeper keeper(kXs, 16 << 20);
  Venue venue(kXs);
  Packer packer;
  for (FrameNumber frame = kToday; frame < kToday + 12; ++frame) {
    packer.ssrc += random() % 5 == 0 ? 1 : 0;
    Datagrams datagrams = packer.frame(payloads_of(frame_of(kXs, frame)), timestamp_of({}, frame));
    // A copy, a rival's packet, RTCP, or no RTP at all.
    const auto place = datagrams.begin() + static_cast<int>(random() % datagrams.size());
    Buffer odd = *place;
    const auto kind = random() % 4;
    if (kind == 1) store<4>(odd, 8, 99);
    if (kind == 2) odd[1] = 200;
    if (kind == 3) odd[0] = 0;
    datagrams.insert(place, odd);
    keeper.receive(frame, datagrams);
    venue.receive(frame, datagrams);
  }
  std::map<FrameNumber, Buffer> pictures;
  for (const auto& [frame, pieces] : keeper.kept) pictures[frame] = pieces.copy();
  RC_ASSERT(!pictures.empty());
  RC_ASSERT(pictures == venue.pictures);
  Status status;
  keeper.input.report(keeper.now, status);
  RC_ASSERT(std::ranges::equal(status.metrics, venue.status().metrics, {}, &Metric::value, &Metric::value));
}

}  // namespace
}  // namespace framelock::rtp
