#include "venue/carried_starts.h"

#include <gmock/gmock.h>

namespace framelock {
namespace {

class StartingCarried : public testing::Test {
 protected:
  static constexpr FrameNumber kStart = 1'000'000;
  static constexpr FrameNumber kDelayFrames = 10;

  void want(std::uint32_t cameras, double mbps) {
    while (wanted.size() < cameras)
      wanted.push_back({Id{static_cast<std::uint32_t>(wanted.size()) + 1}, mbps});
  }
  const std::map<Id, FrameNumber>& at(FrameNumber present) {
    starts.update(Rate{50, 1}, present, present - kDelayFrames, wanted);
    return starts.first_frames();
  }

  CarriedStarts starts;
  std::vector<CarriedStarts::Source> wanted;
};

TEST_F(StartingCarried, ASmallShowWaitsForNothing) {
  want(20, 50);
  EXPECT_THAT(at(kStart), testing::IsEmpty());
}

TEST_F(StartingCarried, ALargeOneGrowsByOneCameraAtATimeWithNoOldFrames) {
  want(24, 300);
  const auto first_frames = at(kStart);
  ASSERT_EQ(first_frames.size(), 20);
  FrameNumber last = kStart;
  for (const auto& [camera, first] : first_frames) EXPECT_GT(first, std::exchange(last, first));
  EXPECT_EQ(last, kStart + 75);
  EXPECT_EQ(at(kStart + 5), first_frames);
  EXPECT_THAT(at(last + kDelayFrames + 1), testing::IsEmpty());
}

TEST_F(StartingCarried, ACameraThatIsTakenDoesNotWaitItsTurnOrStopAfterwards) {
  want(24, 300);
  at(kStart);
  wanted.back().is_only_carried = false;
  EXPECT_EQ(at(kStart + 2).at(wanted.back().id), kStart + 3);
  wanted.back().is_only_carried = true;
  EXPECT_EQ(at(kStart + 4).at(wanted.back().id), kStart + 3);
}

TEST_F(StartingCarried, TheyTakeTurnsAgainAfterTheHubHasAskedForNone) {
  want(24, 300);
  at(kStart);
  wanted.clear();
  EXPECT_THAT(at(kStart + 100), testing::IsEmpty());
  want(24, 300);
  EXPECT_EQ(at(kStart + 200).size(), 20);
}

TEST_F(StartingCarried, NoneWaitsForTimeThatHasBeenSteppedBack) {
  want(24, 300);
  at(kStart);
  EXPECT_THAT(at(kStart - 5000), testing::IsEmpty());
}

}  // namespace
}  // namespace framelock
