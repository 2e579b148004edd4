#include "venue/flow_rates.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

class Rates : public testing::Test {
 protected:
  Rates() {
    flow.id = Id{7};
    flow.mbps = 4;
  }
  double bring(int frames, std::size_t bytes, int periods_apart = 1) {
    for (; frames > 0; --frames) rates.add(rate, flow, present += periods_apart, bytes);
    return rates.bytes_a_period(rate, flow.id, present, 200ms);
  }

  Rate rate{50, 1};
  Flow flow;
  FlowRates rates;
  FrameNumber present = 1000;
};

TEST_F(Rates, AreTheShowFilesUntilFramesShowOtherwise) {
  EXPECT_EQ(bring(1, 5000), 10'000);
  EXPECT_EQ(bring(500, 9500), 10'000);
  EXPECT_NEAR(bring(500, 5000), 5000, 500);
  EXPECT_NEAR(bring(500, 30'000, 2), 15'000, 1500);
}

TEST_F(Rates, AreNothingWhileNoFramesCome) {
  EXPECT_EQ(bring(0, 0), 0);
  EXPECT_EQ(bring(10, 0), 10'000);
  present += 50;
  EXPECT_EQ(bring(0, 0), 0);
  EXPECT_EQ(bring(1, 10'000), 10'000);
}

}  // namespace
}  // namespace framelock
