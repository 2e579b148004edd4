#include "router/frame_repair.h"

#include <gmock/gmock.h>

#include <set>

#include "media/encryptor.h"
#include "media/pictures.h"

namespace framelock {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr Id kCamera{20};
constexpr std::size_t kSymbolBytes = 512;

/// Frame 0 is captured at 0 ms, and should have reached the hub by 100.
class Repairing : public testing::Test {
 protected:
  static Need need(Duration delay, int packets = 500) {
    return {{kCamera, 0, kForever, Priority::kOnAir, delay}, Id{1}, 100ms, 40ms, packets};
  }

  /// Hands over that many of a frame's symbols, of which the first four are data.
  void arrive(FrameNumber frame, std::uint32_t symbols, std::uint32_t first = 0) {
    Encryptor encryptor(Bundle{}, Id{10}, 1);
    PacketHeader header = PacketHeader::of(PacketKind::kSource, kCamera, frame);
    header.frame_bytes = 4 * kSymbolBytes;
    encryptor.begin(header, {});
    for (std::uint32_t index = first; index < first + symbols; ++index)
      encryptor.add(index, Buffer(kSymbolBytes));
    encryptor.batch(kLan, {}).for_each_packet(
        [&](Bytes bytes) { merger.take({}, PacketRun(*Packet::parse(bytes)), kWindow); });
    frames.begin(kCamera, frame);
    repair.note_gain(kCamera, *merger.find(kCamera, frame));
  }

  /// Notes when it asks for frame 0.
  void run_to(Duration end) {
    for (; now < end; now += 250us) {
      const FrameRepair::Effects effects = repair.poll(ShowTime(now));
      if (std::ranges::count(effects.fetches, 0, &Nack::frame) > 0) fetches.push_back(now);
      if (std::ranges::count(effects.resends, 0, &Nack::frame) > 0) resends.push_back(now);
    }
  }

  Repairing() { repair.set_window(kWindow); }

  static constexpr FrameWindow kWindow{0, 30};
  Decryptor decryptor{Bundle{}};
  Counters counters;
  Merger merger{test_pool(kSymbolBytes), decryptor, counters};
  FrameCache frames;
  FrameRepair repair{merger, frames, Rate{}, 0, 1};
  Duration now{};
  std::vector<Duration> fetches;
  std::vector<Duration> resends;
};

TEST_F(Repairing, AWholeFrameCostsNothing) {
  repair.follow({need(200ms)});
  arrive(0, 4);
  run_to(300ms);
  EXPECT_THAT(fetches, IsEmpty());
}

TEST_F(Repairing, WithNoTimeInHandAFrameThatLacksLittleIsDecodedAsSoonAsItCanBe) {
  repair.follow({need(110ms)});
  arrive(0, 3, 1);
  run_to(80ms);
  arrive(0, 1, 4);
  EXPECT_THAT(repair.poll(ShowTime(now)).rebuilt, SizeIs(1));
}

TEST_F(Repairing, WithTimeInHandTheDataIsWaitedFor) {
  repair.follow({need(200ms)});
  arrive(0, 4, 1);
  run_to(99ms);
  EXPECT_FALSE(merger.find(kCamera, 0)->grain());
}

TEST_F(Repairing, AThreadThatIsBehindFirstReadsWhatMayHaveCome) {
  repair.follow({need(200ms)});
  repair.set_lag(20ms);
  arrive(0, 2);
  arrive(1, 2);
  run_to(300ms);
  ASSERT_THAT(fetches, testing::Not(IsEmpty()));
  EXPECT_GE(fetches.front(), 120ms);
  EXPECT_LE(fetches.back(), 160ms) << "the answer would be read too late";
  EXPECT_THAT(resends, IsEmpty());
}

TEST_F(Repairing, TheOtherSharesAreFetchedOnceTheyShouldHaveCome) {
  repair.follow({need(200ms)});
  arrive(0, 2);
  run_to(101ms);
  arrive(0, 4);
  run_to(300ms);
  EXPECT_EQ(fetches, std::vector<Duration>{100ms});
}

TEST_F(Repairing, SmallFramesThatAreExpectedCloseTogetherShareALook) {
  Need later = need(200ms, 4);
  later.frames.flow = Id{21};
  later.usual_arrival += 6ms;
  repair.follow({need(200ms, 4), later});
  repair.poll(ShowTime(90ms));
  EXPECT_EQ(repair.wake(), ShowTime(110ms));
  EXPECT_THAT(repair.poll(repair.wake()).fetches, SizeIs(2));
}

TEST_F(Repairing, ASmallFrameWithLittleSlackHardlyWaits) {
  repair.follow({need(116ms, 4)});
  arrive(0, 2);
  repair.poll(ShowTime(90ms));
  EXPECT_EQ(repair.wake(), ShowTime(102ms));
  EXPECT_THAT(repair.poll(repair.wake()).fetches, SizeIs(1));
}

TEST_F(Repairing, ASmallFrameIsAskedForInATurnThatComesAnyway) {
  repair.follow({need(200ms, 4)});
  arrive(0, 2);
  repair.poll(ShowTime(90ms));
  EXPECT_THAT(repair.poll(ShowTime(101ms)).fetches, SizeIs(1));
}

TEST_F(Repairing, AFrameThatComesWholeTakesItsWakeUpAway) {
  repair.follow({need(200ms)});
  repair.poll(ShowTime(80ms));
  EXPECT_EQ(repair.wake(), ShowTime(100ms));
  arrive(0, 4);
  EXPECT_THAT(repair.poll(ShowTime(90ms)).arrivals, SizeIs(1));
  EXPECT_EQ(repair.wake(), ShowTime(120ms));
}

TEST_F(Repairing, AFrameWithAReceiptIsLookedAtOnceUntilACutVoidsThat) {
  int looks = 0;
  ShowTime wanted = ShowTime::max();
  repair.wanted_from = [&](const Need& /*need*/, FrameNumber frame) {
    looks += frame == 0 ? 1 : 0;
    return wanted;
  };
  repair.follow({need(200ms)});
  arrive(0, 2);
  run_to(170ms);
  EXPECT_EQ(looks, 1);
  wanted = ShowTime(155ms);
  repair.look_again();
  run_to(171ms);
  EXPECT_EQ(fetches, std::vector<Duration>{170ms});
}

TEST_F(Repairing, AskingForAFrameWithNoSignCostsNoMoreThanAShareOfIt) {
  repair.follow({need(200ms, 1)});
  run_to(300ms);
  EXPECT_EQ(fetches, std::vector<Duration>{191ms});
  EXPECT_THAT(resends, IsEmpty());
}

TEST_F(Repairing, TheVenueIsAskedSoonAfterAnOutageEndsAndAgainWhenNoAnswerComes) {
  repair.follow({need(700ms)});
  run_to(300ms);
  arrive(12, 4);
  run_to(450ms);
  ASSERT_THAT(resends, SizeIs(3));
  EXPECT_LT(resends.front(), 320ms);
}

TEST_F(Repairing, TheVenueIsAskedOnlyAfterALaterFrameHasComeAndWhileThereIsTime) {
  repair.follow({need(200ms)});
  run_to(120ms);
  EXPECT_THAT(resends, IsEmpty());
  arrive(1, 4);
  run_to(300ms);
  ASSERT_THAT(resends, SizeIs(1));
  EXPECT_LT(resends.front(), 160ms);
}

TEST_F(Repairing, EachFrameIsAskedForByItsOwnWorkerAlone) {
  constexpr int kWorkers = 3;
  std::map<FrameNumber, std::set<int>> askers;
  for (int worker = 0; worker < kWorkers; ++worker) {
    FrameRepair own{merger, frames, Rate{}, worker, kWorkers};
    own.set_window(kWindow);
    own.follow({need(200ms)});
    for (now = {}; now < 400ms; now += 250us) {
      for (const Nack& nack : own.poll(ShowTime(now)).fetches) askers[nack.frame].insert(worker);
    }
  }
  for (FrameNumber frame = 0; frame < 12; ++frame)
    EXPECT_EQ(askers[frame], std::set{worker_for_frame(kCamera, frame, kWorkers)}) << frame;
}

TEST_F(Repairing, AFrameThatIsTooLateForOneProductionIsStillFetchedForAnother) {
  repair.follow({need(130ms), need(320ms)});
  run_to(200ms);
  arrive(0, 2);
  fetches.clear();
  run_to(300ms);
  EXPECT_THAT(fetches, testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace framelock
