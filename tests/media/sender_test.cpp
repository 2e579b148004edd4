#include "media/sender.h"

#include <gmock/gmock.h>

#include <set>

#include "link/rig.h"
#include "media/pictures.h"

namespace framelock {
namespace {

class Sending : public testing::Test {
 protected:
  struct Sent {
    FrameNumber frame;
    Duration at;
  };

  Sending() {
    rig.world.tap = [this](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
      batch.for_each_packet([&](Bytes packet) {
        sent.push_back({Packet::parse(packet)->header.frame(), now});
      });
      return false;
    };
  }

  /// A frame of 480 symbols, and 600 of parity.
  void add(FrameNumber frame, Priority priority, Duration finish_by, Duration deadline,
           Duration run_ahead = {}) {
    const GrainPtr picture = picture_of(commons.pool, Buffer(480'000));
    sender.add({PacketKind::kSource, Id{1}, frame, picture,
                group_symbols({{{Id{2}, 1}, first_rows(27)}}, {picture->bytes, picture->symbol_bytes}),
                priority, MonoTime(finish_by), MonoTime(deadline), std::nullopt, run_ahead});
  }
  void run_until(Duration end) {
    for (MonoTime wake; (wake = sender.wake(MonoTime(now))) < MonoTime(end); sender.step(wake))
      now = wake.time_since_epoch();
    now = end;
  }

  Rig rig;
  WorkerCommons commons{test_pool(1000)};
  Node& node = rig.start("v1");
  WorkerKit kit{node, 0, commons};
  Sender sender{kit};
  Duration now{};
  std::vector<Sent> sent;
};

TEST_F(Sending, TheMostUrgentGoesFirst) {
  add(4, Priority::kCarried, 15ms, 20ms);
  add(3, Priority::kPreview, 15ms, 50ms);
  add(2, Priority::kOnAir, 15ms, 200ms);
  add(1, Priority::kOnAir, 15ms, 100ms);
  run_until(1s);
  EXPECT_EQ(sent.size(), 4 * 1080);
  EXPECT_TRUE(std::ranges::is_sorted(sent, {}, &Sent::frame));
  EXPECT_EQ(commons.pool->used_bytes(), 0);
}

/// Both paths to madrid carry 10 MB/s, which is a full packet in about 0.11 ms.
class SendingOnLimitedLines : public Sending {
 protected:
  static constexpr double kBytesPerSecond = 1e7;

  SendingOnLimitedLines() {
    Limits limits{node.shared_show()};
    for (const Path path : {1, 2}) {
      limits.ways[{id_of("madrid"), path}].lines.push_back(
          {std::make_shared<LineLimit::FreeAt>(), kBytesPerSecond});
      limits.limited.set(path);
    }
    commons.limits.published.publish(std::move(limits));
    kit.shaper.refresh();
    kit.show = node.shared_show();
    rig.world.tap = [this](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
      bytes_at[{batch.path, now}] += batch.bytes.size();
      batch.for_each_packet([&](Bytes packet) {
        const PacketHeader header = Packet::parse(packet)->header;
        sent.push_back({header.frame(), now});
        symbols[header.frame()].insert(header.index);
      });
      return false;
    };
  }

  /// A frame of 200 symbols, which each path carries whole, in 22 ms.
  void add_copies(FrameNumber frame, Priority priority, Duration deadline) {
    const GrainPtr picture = picture_of(commons.pool, Buffer(200'000));
    const Shape shape(picture->bytes, picture->symbol_bytes);
    const Rows data = first_rows(shape.data_rows);
    sender.add({PacketKind::kSource, Id{1}, frame, picture,
                group_symbols({{{id_of("madrid/r1"), 1}, data}, {{id_of("madrid/r1"), 2}, data}}, shape),
                priority, MonoTime(now + 5ms), MonoTime(deadline)});
  }

  std::map<std::pair<Path, Duration>, std::size_t> bytes_at;
  std::map<FrameNumber, std::set<std::uint32_t>> symbols;
};

TEST_F(SendingOnLimitedLines, BurstsAreSmallAndTheLineIsNeverIdle) {
  run_until(1ms);
  add_copies(1, Priority::kOnAir, 1s);
  run_until(1s);
  ASSERT_EQ(sent.size(), 400);
  EXPECT_NEAR(to_ms(sent.back().at), 22, 1);
  for (const auto& [when, bytes] : bytes_at) EXPECT_LE(bytes, kBytesPerSecond * to_seconds(Shaper::kBurst));
  EXPECT_EQ(commons.pool->used_bytes(), 0);
  EXPECT_EQ(commons.limits.waiting_bytes[1], 0);
}

TEST_F(SendingOnLimitedLines, WhatIsOutOfTimeIsDroppedAndCounted) {
  add_copies(1, Priority::kOnAir, 10ms);
  run_until(1s);
  EXPECT_LT(sent.back().at, 10ms);
  EXPECT_EQ(kit.counters[Count::kFramesTooLate], 1);
  EXPECT_EQ(kit.counters[Count::kPacketsSent], sent.size());
  EXPECT_EQ(kit.counters[Count::kPacketsOverLimit], 400 - sent.size());
  EXPECT_EQ(commons.pool->used_bytes(), 0);
}

TEST_F(SendingOnLimitedLines, AFrameOnAirGoesAheadOfOneThatIsWaiting) {
  add_copies(1, Priority::kCarried, 1s);
  run_until(6ms);
  add_copies(2, Priority::kOnAir, 1s);
  run_until(1s);
  EXPECT_EQ(sent.size(), 800);
  EXPECT_EQ(sent.back().frame, 1);
}

TEST_F(SendingOnLimitedLines, TwoPathsThatEachDropAThirdStillBringEveryFrame) {
  for (FrameNumber frame = 0; frame < 50; ++frame) {
    add_copies(frame, Priority::kOnAir, now + 60ms);
    run_until(now + 15ms);
  }
  run_until(2s);
  EXPECT_GT(kit.counters[Count::kPacketsOverLimit], 50 * 400 / 5);
  for (FrameNumber frame = 0; frame < 50; ++frame) EXPECT_EQ(symbols[frame].size(), 200) << frame;
}

TEST_F(Sending, FramesThatNeverGetTheirTurnAreLetGo) {
  add(1, Priority::kCarried, 1s, 1ms);
  add(2, Priority::kOnAir, 15ms, 1s);
  add(3, Priority::kOnAir, 1s, 2s);
  run_until(100ms);
  EXPECT_EQ(kit.counters[Count::kFramesTooLate], 1);
}

TEST_F(Sending, FramesAreSpreadEvenlyAndFinishInTime) {
  for (FrameNumber frame = 0; frame < 10; ++frame) add(frame, Priority::kOnAir, 15ms, 100ms);
  run_until(1s);
  ASSERT_EQ(sent.size(), 10 * 1080);
  for (std::size_t i = 0; i < sent.size(); ++i)
    ASSERT_NEAR(to_ms(sent[i].at), 15.0 * i / sent.size(), to_ms(Sender::kRunAhead) + 0.2);
  EXPECT_LE(sent.back().at, 15ms);
}

TEST_F(Sending, ASmallUrgentFrameDoesNotWaitOutALargeBatchAtItsOwnPace) {
  add(1, Priority::kOnAir, 900ms, 1s);
  run_until(1ms);
  sender.add({PacketKind::kSource,
              Id{1},
              2,
              picture_of(commons.pool, Buffer(100)),
              {{{0}, {{Id{2}, 1}}}},
              Priority::kOnAir,
              MonoTime(9ms),
              MonoTime(20ms)});
  run_until(1s);
  const auto small = std::ranges::find(sent, 2, &Sent::frame);
  ASSERT_NE(small, sent.end());
  EXPECT_LE(small->at, 9ms);
}

TEST_F(Sending, AFewSmallFramesLeaveAtOnceInABatchForEachLaneAndSize) {
  std::vector<std::tuple<Path, std::size_t, std::size_t>> batches;  // With their payload and packets.
  rig.world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    batches.emplace_back(batch.path, batch.packet_bytes - kPacketOverhead,
                         batch.bytes.size() / batch.packet_bytes);
    return false;
  };
  for (FrameNumber frame = 0; frame < 71; ++frame) {
    sender.add({PacketKind::kSource,
                Id{1},
                frame,
                picture_of(commons.pool, Buffer(frame == 3 ? 500 : 100)),
                {{{0}, {{Id{2}, 1}, {Id{2}, 2}}}},
                Priority::kOnAir,
                MonoTime(15ms),
                MonoTime(100ms)});
  }
  EXPECT_EQ(sender.step({}).size(), 71);
  EXPECT_EQ(sender.wake({}), kNever);
  EXPECT_EQ(batches, (decltype(batches){
                         {1, 100, 64}, {2, 100, 64}, {1, 500, 1}, {2, 500, 1}, {1, 100, 6}, {2, 100, 6}}));
}

TEST_F(Sending, ManySmallFramesLeaveByTheHandfulAndKeepTheirPace) {
  std::map<Duration, std::size_t> bytes_on_path_1;
  int batches = 0;
  rig.world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    ++batches;
    bytes_on_path_1[now] += batch.path == 1 ? batch.bytes.size() : 0;
    return false;
  };
  for (FrameNumber frame = 0; frame < 30; ++frame) {
    sender.add({PacketKind::kSource,
                Id{1},
                frame,
                picture_of(commons.pool, Buffer(3000)),
                {{{0, 1, 2}, {{Id{2}, 1}, {Id{2}, 2}}}},
                Priority::kOnAir,
                MonoTime(15ms),
                MonoTime(100ms)});
  }
  run_until(1s);
  const std::size_t handful = 30 * (1000 + kPacketOverhead);
  EXPECT_EQ(bytes_on_path_1, (decltype(bytes_on_path_1){{0ms, handful}, {5ms, handful}, {10ms, handful}}));
  EXPECT_EQ(batches, 6);
}

TEST_F(Sending, ASmallFrameRidesOnlyWithOneThatIsAsUrgentAndHasASeatForEachRow) {
  const Lane one{Id{2}, 1};
  const Lane other{Id{2}, 2};
  const GrainPtr picture = picture_of(commons.pool, Buffer(240'000));
  const Shape shape(picture->bytes, picture->symbol_bytes);
  sender.add({PacketKind::kSource, Id{1}, 7, picture,
              group_symbols({{one, 0b0101}, {other, 0b1010}}, shape, 1), Priority::kPreview, MonoTime(15ms),
              MonoTime(100ms)});
  const Transmission rider{
      PacketKind::kSource, Id{9},          7, picture_of(commons.pool, Buffer(2000)), {}, Priority::kPreview,
      MonoTime(15ms),      MonoTime(100ms)};
  const auto is_taken_if = [&](const auto& change) {
    Transmission changed = rider;
    change(changed);
    return sender.could_take(Id{1}, changed);
  };
  EXPECT_FALSE(is_taken_if([](Transmission& it) { it.frame = 8; }));
  EXPECT_FALSE(is_taken_if([](Transmission& it) { it.priority = Priority::kOnAir; }));
  EXPECT_FALSE(is_taken_if([](Transmission& it) { it.finish_by = MonoTime(14ms); }));
  EXPECT_FALSE(is_taken_if([](Transmission& it) { it.deadline = MonoTime(101ms); }));
  EXPECT_FALSE(is_taken_if([&](Transmission& it) { it.grain = picture_of(commons.pool, Buffer(100)); }));
  EXPECT_FALSE(sender.add_rider(Id{1}, rider, {{{0}, {one}}, {{1}, {one}}, {{2}, {one}}}));
  ASSERT_TRUE(sender.add_rider(Id{1}, rider, {{{0}, {other}}, {{1}, {other}}, {{2}, {one}}}));

  std::vector<std::tuple<Path, Id, std::uint32_t, std::size_t>> batches;  // By their first packet.
  rig.world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    const PacketHeader header = Packet::parse(batch.bytes.first(batch.packet_bytes))->header;
    batches.emplace_back(batch.path, header.flow, header.index, batch.bytes.size() / batch.packet_bytes);
    return false;
  };
  run_until(1s);
  EXPECT_EQ(batches,
            (decltype(batches){{1, Id{9}, 2, 21}, {2, Id{9}, 0, 21}, {1, Id{1}, 40, 20}, {2, Id{9}, 1, 21}}));
}

TEST_F(Sending, AFrameThatMayRunFurtherAheadTakesFewerTurnsUpToALimit) {
  add(1, Priority::kOnAir, 15ms, 100ms, 1s);
  run_until(1s);
  std::set<Duration> turns;
  for (const Sent& packet : sent) turns.insert(packet.at);
  EXPECT_EQ(turns.size(), 15ms / Sender::kLongestRunAhead);
}

TEST_F(Sending, NewFramesDoNotWaitOutThePaceOfASlowerOne) {
  add(0, Priority::kCarried, 1s, 2s);
  run_until(1ms);
  sent.clear();
  add(1, Priority::kOnAir, 16ms, 100ms);
  run_until(5ms);
  EXPECT_GT(std::ranges::count(sent, 1, &Sent::frame), 1080 / 5);
}

TEST_F(Sending, NothingLeavesAfterItsDeadlineAndTheNextFrameIsWhole) {
  add(1, Priority::kOnAir, 15ms, 20ms);
  add(2, Priority::kOnAir, 15ms, 40ms);
  run_until(3ms);
  const auto in_time = std::ssize(sent);
  now = 20ms;  // The thread was held up.
  run_until(1s);
  EXPECT_EQ(std::ranges::count(sent, 1, &Sent::frame), in_time);
  EXPECT_EQ(std::ranges::count(sent, 2, &Sent::frame), 1080);
  EXPECT_EQ(kit.counters[Count::kFramesTooLate], 1);
}

}  // namespace
}  // namespace framelock
