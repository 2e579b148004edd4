#include "venue/twin_numberer.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace framelock {
namespace {

// The rest of a period is needed for what a gateway cannot know of the camera's way.
TEST(TwinNumberer, ACameraThatDriftsFastIsNoFurtherFromItsFramesForTheNoticeOfItsSlips) {
  const Rate rate{60, 1};
  for (const double drift : {-1000e-6, 1000e-6}) {
    TwinNumberer numberer(rate);
    Duration furthest{};
    int slips = 0;
    for (std::uint32_t picture = 0; picture < 60 * 60; ++picture) {
      const ShowTime captured = ShowTime{} + 1h + from_seconds(picture * (1 + drift) / 60);
      const auto [frame, has_decided] = numberer.lead(
          {captured, 1, picture * 1500, rate.frame_at(captured + rate.period() / 2), captured}, captured);
      furthest = std::max(furthest, std::chrono::abs(captured - rate.capture(frame.value_or(0))));
      slips += has_decided && picture > 0 ? 1 : 0;
    }
    EXPECT_LT(furthest, scaled(rate.period(), 0.76)) << drift;
    EXPECT_EQ(slips, 4) << drift;
  }
}

/// The frames by which each picture is numbered late, if those from the 100th seem `periods` late for a
/// while.
std::vector<FrameNumber> shifts_around_a_delay(double periods, int pictures, int gateway_late_by = 0) {
  const Rate rate;
  const FrameNumber first = 180'000;
  TwinNumberer numberer(rate);
  std::vector<FrameNumber> shifts;
  Cadence told;
  for (int picture = 0; picture < 600; ++picture) {
    const bool is_late = picture >= 100 && picture < 100 + pictures;
    const ShowTime captured = rate.capture(first + picture) + scaled(rate.period(), is_late ? periods : 0);
    const auto [frame, has_decided] =
        numberer.lead({captured + rate.period() * gateway_late_by, 1, picture * 1800U,
                       rate.frame_at(captured + rate.period() / 2), captured},
                      captured);
    const Cadence cadence = numberer.cadence().value_or(Cadence{});
    if (has_decided) told = cadence;
    EXPECT_EQ(std::pair(told.slip, told.slip_from), std::pair(cadence.slip, cadence.slip_from)) << picture;
    shifts.push_back(frame.value_or(0) - first - picture);
  }
  return shifts;
}

TEST(TwinNumberer, ASlipIsCalledOffIfTheDelayPasses) {
  for (const double periods : {-2.0, 0.8, 1.5, 6.5}) {
    for (const int pictures : {1, 6, 40})
      EXPECT_THAT(shifts_around_a_delay(periods, pictures), testing::Each(0)) << periods << ", " << pictures;
  }
}

TEST(TwinNumberer, AJumpIsFollowedThoughTheDelayKeepsWandering) {
  const Rate rate;
  const FrameNumber first = 180'000;
  for (const int jump : {-8, 8}) {
    TwinNumberer numberer(rate);
    for (int picture = 0; picture < 1000; ++picture) {
      const double wander = picture < 100 ? 0 : 2 - std::abs(picture % 60 - 30) / 15.0;
      const ShowTime captured = rate.capture(first + picture) + scaled(rate.period(), wander);
      const auto stamp = static_cast<std::uint32_t>((picture + (picture < 200 ? 0 : jump)) * 1800);
      const auto frame =
          numberer.lead({captured, 1, stamp, rate.frame_at(captured + rate.period() / 2), captured}, captured)
              .frame;
      if (picture < 600 || !frame) continue;
      ASSERT_LE(std::abs(*frame - first - picture), 2) << "jump " << jump << ", picture " << picture;
    }
    EXPECT_LE(std::abs(numberer.cadence().value().frame() - first - 999), 2);
  }
}

/// Pictures are 150 ms late for four fifths of each second.
TEST(TwinNumberer, KnownBugADelayThatKeepsComingBackIsFollowed) {
  const Rate rate;
  TwinNumberer numberer(rate);
  int slipped = 0;
  for (int picture = 0; picture < 1000; ++picture) {
    const FrameNumber own = 180'000 + picture;
    const ShowTime captured = rate.capture(own) + (picture >= 100 && picture % 50 < 40 ? 150ms : 0ms);
    numberer.lead({captured, 1, picture * 1800U, rate.frame_at(captured + rate.period() / 2), captured},
                  captured);
    if (numberer.cadence().value().frame() != own) ++slipped;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(slipped, 0), "slipped");
}

TEST(TwinNumberer, ASlipStandsOnceTheTwinMightNotHearOtherwise) {
  EXPECT_EQ(shifts_around_a_delay(3, 55).at(250), 3);
  EXPECT_EQ(shifts_around_a_delay(3, 40, 15).at(250), 3);
}

}  // namespace
}  // namespace framelock
