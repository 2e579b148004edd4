#include "router/backlog_gatherer.h"

#include <gmock/gmock.h>

#include "media/encryptor.h"
#include "media/pictures.h"

namespace framelock {
namespace {

using testing::ElementsAre;

constexpr std::size_t kSymbolBytes = 512;

/// A take waits for the frames from 0 on, of which 20 have been captured.
class Gathering : public testing::Test {
 protected:
  void follow(double mbps, int takes = 1) {
    Show show;
    show.flows[kCamera] = {.id = kCamera, .mbps = mbps};
    gatherer.follow(show, std::vector<Subscription>(takes, {kCamera, 0, kForever, Priority::kBacklog, 1s}));
  }

  /// Hands over that many of a frame's two symbols.
  void arrive(FrameNumber frame, std::uint32_t symbols) {
    Encryptor encryptor(Bundle{}, Id{10}, 1);
    PacketHeader header = PacketHeader::of(PacketKind::kSource, kCamera, frame);
    header.frame_bytes = 2 * kSymbolBytes;
    encryptor.begin(header, {});
    for (std::uint32_t index = 0; index < symbols; ++index) encryptor.add(index, Buffer(kSymbolBytes));
    encryptor.batch(kLan, {}).for_each_packet([&](Bytes bytes) {
      merger.take({}, PacketRun(*Packet::parse(bytes)), FrameWindow{0, 30});
    });
  }

  std::vector<FrameNumber> fetches_in(Duration span) {
    std::vector<FrameNumber> frames;
    for (const ShowTime end = now + span; now < end; now += 1ms) {
      for (const Nack& fetch : gatherer.poll(now).fetches) frames.push_back(fetch.frame);
    }
    return frames;
  }

  static constexpr Id kCamera{20};
  Decryptor decryptor{Bundle{}};
  Counters counters;
  Merger merger{test_pool(kSymbolBytes), decryptor, counters};
  BacklogGatherer gatherer{merger, Rate{}, 0, 1};
  ShowTime now{400ms};
};

TEST_F(Gathering, AsksForOneFrameUntilTheBacklogHasBegunHoweverManyTakesWait) {
  follow(300, 3);
  EXPECT_THAT(fetches_in(40ms), ElementsAre(0, 0));
}

TEST_F(Gathering, AsksForTheRestOnceANeighbourHasGivenAFrame) {
  follow(300);
  arrive(0, 2);
  EXPECT_THAT(fetches_in(1ms), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(Gathering, AsksOftenForALargeFrame) {
  follow(300);
  arrive(0, 1);
  EXPECT_EQ(fetches_in(14ms).size(), 7);
}

TEST_F(Gathering, AsksSeldomForASmallFrame) {
  follow(1);
  arrive(0, 1);
  EXPECT_EQ(fetches_in(14ms).size(), 2);
}

TEST_F(Gathering, AsksOnceAPeriodForFramesThatJitterHasScattered) {
  follow(300);
  arrive(0, 1);
  fetches_in(80ms);
  arrive(1, 1);
  EXPECT_EQ(std::ranges::count(fetches_in(100ms), 1), 5);
}

}  // namespace
}  // namespace framelock
