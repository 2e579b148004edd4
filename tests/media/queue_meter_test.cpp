#include "media/queue_meter.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

class QueueMetering : public testing::Test {
 protected:
  QueueMetering() { beat(100, 0); }

  /// The next beat brings packets that took this much longer than the usual 30 ms.
  void beat(std::uint32_t packets, int least_ms, int spread_ms = 0) {
    meter.end_beat();
    meter.add({.packets = packets,
               .least_us = (30 + least_ms) * 1000,
               .most_us = (30 + least_ms + spread_ms) * 1000});
  }

  QueueMeter meter;
};

TEST_F(QueueMetering, ABusyPathsQueueShowsInOneBeat) {
  beat(8, 25);
  EXPECT_EQ(meter.queue(false), 25ms);
}

TEST_F(QueueMetering, WithFewerPacketsItShowsInTwo) {
  beat(4, 25);
  EXPECT_EQ(meter.queue(false), 0ms);
  beat(4, 35);
  EXPECT_EQ(meter.queue(false), 25ms);
  EXPECT_FALSE(meter.has_fallen());
}

TEST_F(QueueMetering, AThinFlowNeedsEightSlowPacketsAndOneQuickOneEndsItsQueue) {
  for (int packet = 1; packet <= 8; ++packet) {
    beat(1, 30 + packet);
    EXPECT_EQ(meter.queue(false), packet < 8 ? 0ms : 31ms);
  }
  beat(1, 2);
  EXPECT_EQ(meter.queue(false), 2ms);
}

TEST_F(QueueMetering, AQueueBeneathJitterNeedsMorePacketsAndIsStillSeen) {
  for (int beats = 1; beats <= 6; ++beats) {
    beat(8, 30, 40);
    EXPECT_EQ(meter.queue(true), beats < 6 ? 0ms : 30ms);
  }
  EXPECT_TRUE(meter.has_fallen());
}

TEST_F(QueueMetering, JitterSoWideThatNoPacketIsQuickIsNoQueue) {
  beat(50, 30, 200);
  beat(50, 30, 200);
  EXPECT_EQ(meter.queue(true), 0ms);
}

TEST_F(QueueMetering, ASilenceSaysNothingButAFallAcrossItIsSeen) {
  beat(1, 70);
  meter.end_beat();
  meter.end_beat();
  EXPECT_EQ(meter.queue(false), std::nullopt);
  beat(1, 40);
  EXPECT_TRUE(meter.has_fallen());
}

}  // namespace
}  // namespace framelock
