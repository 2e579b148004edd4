#include "venue/twin_numberer.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace framelock
