#include "media/subscriber.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

constexpr Id kCamera{1};

TEST(FirstNewFrame, IsNeverOneThatWasAskedForBefore) {
  const std::vector<Subscription> before{{kCamera, 10, 19}, {kCamera, 30, kForever}};
  EXPECT_EQ(first_new_frame(before, before), kForever);
  EXPECT_EQ(first_new_frame(before, {}), kForever);
  EXPECT_EQ(first_new_frame(before, {{kCamera, 12, 15}, {kCamera, 40, 50}}), kForever);
  EXPECT_EQ(first_new_frame(before, {{kCamera, 10, kForever}}), 20);
  EXPECT_EQ(first_new_frame(before, {{kCamera, 10, 19}, {kCamera, 28, 35}, {Id{2}, 33, 34}}), 28);
}

TEST(FirstNewFrame, CountsAPreviewThatGoesOnAirSinceItMayHaveBeenShed) {
  EXPECT_EQ(first_new_frame({{kCamera, 10, kForever, Priority::kPreview}}, {{kCamera, 50, kForever}}), 50);
}

TEST(FirstDroppedFrame, IsWhereAFlowNowEndsUnlessSomethingElseStillWantsIt) {
  const std::vector<Subscription> before{{kCamera, 10, kForever}, {Id{2}, 0, 9}};
  EXPECT_EQ(first_dropped_frame(before, before), kForever);
  EXPECT_EQ(first_dropped_frame(before, {{kCamera, 10, kForever}}), kForever);
  EXPECT_EQ(first_dropped_frame(before, {{kCamera, 10, 49}, {Id{2}, 50, kForever}}), 50);
  EXPECT_EQ(first_dropped_frame(before, {{kCamera, 10, 49}, {kCamera, 40, kForever, Priority::kPreview}}),
            kForever);
  EXPECT_EQ(first_dropped_frame(before, {}), 10);
}

}  // namespace
}  // namespace framelock
