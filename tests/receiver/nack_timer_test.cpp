#include "receiver/nack_timer.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

/// Frame 0 is captured at 0 ms, and is due at 200.
class Nacks : public testing::Test {
 protected:
  static ShowTime at(Duration time) { return ShowTime(time); }
  ShowTime when(Duration now, Duration way = 0ms, Id replica = Id{1}) const {
    return timer.when(replica, 0, {Rate{}, 0, 200ms}, 20ms, way, at(now));
  }
  NackTimer timer;
};

TEST_F(Nacks, WithNoSignAFrameIsAskedForWhenItIsOverdue) { EXPECT_EQ(when(100ms), at(190ms)); }

TEST_F(Nacks, AFrameThatIsStillArrivingIsLeftAlone) {
  timer.on_packet(at(90ms), 0);
  timer.on_packet(at(93ms), 0);
  EXPECT_EQ(when(93ms), at(93ms + NackTimer::kQuiet));
}

TEST_F(Nacks, ALaterFrameIsTheSignOfOneThatWasLostWhole) {
  timer.on_packet(at(110ms), 1);
  timer.on_packet(at(117ms), 1);
  EXPECT_EQ(when(117ms), at(110ms + NackTimer::kQuiet));
}

TEST_F(Nacks, AFrameThatWasOnlyPassedIsAskedForAgainSoonerAsItsTimeRunsOut) {
  timer.on_packet(at(105ms), 1);
  timer.on_asked(at(110ms), Id{1}, 0);
  EXPECT_EQ(when(110ms), at(130ms));
  timer.on_asked(at(182ms), Id{1}, 0);
  EXPECT_EQ(when(182ms), at(182ms + NackTimer::kQuiet));
}

TEST_F(Nacks, WhenFramesStopComingOverALanTheNextIsAskedForTwiceAPeriod) {
  timer.on_packet(at(95ms), -1);
  EXPECT_EQ(when(100ms), at(135ms));
  EXPECT_EQ(when(100ms, 5ms), at(190ms));
  timer.on_asked(at(135ms), Id{1}, 0);
  EXPECT_EQ(when(135ms), at(145ms));
  timer.on_asked(at(185ms), Id{1}, 0);
  EXPECT_EQ(when(185ms), at(190ms));
}

TEST_F(Nacks, EachReplicaHasARoundTripToAnswer) {
  timer.on_packet(at(90ms), 0);
  timer.on_asked(at(110ms), Id{1}, 0);
  EXPECT_EQ(when(110ms, 10ms), at(130ms + NackTimer::kQuiet));
  EXPECT_EQ(when(110ms, 0ms, Id{2}), at(90ms + NackTimer::kQuiet));
}

TEST_F(Nacks, AReplicaThatCouldNotSendInTimeIsNotAsked) {
  timer.on_packet(at(90ms), 0);
  EXPECT_EQ(when(90ms, 80ms), ShowTime::max());
  EXPECT_EQ(when(199ms), ShowTime::max());
}

}  // namespace
}  // namespace framelock
