#include "srt_in/sound_lag.h"

#include <gtest/gtest.h>

namespace framelock::srt_in {
namespace {

class SoundLagTest : public testing::Test {
 protected:
  void run(Duration span, Duration lag) {
    for (const Duration end = time_ + span; time_ < end; time_ += 40ms) lag_.note(time_, lag);
  }

  SoundLag lag_;
  Duration time_ = 1000s;
};

TEST_F(SoundLagTest, SoundThatWasHeldUpOnceDoesNotDelayThePicture) {
  run(5s, 100ms);
  time_ += 3s;
  for (Duration lag = 3100ms; lag > 100ms; lag -= 20ms) lag_.note(time_, lag);
  run(5s, 100ms);
  EXPECT_EQ(lag_.value(), 100ms);
}

TEST_F(SoundLagTest, ALongLagIsGivenUpAndAShortOneIsKept) {
  run(1s, 3s);
  EXPECT_EQ(lag_.value(), 3s);
  run(31s, 400ms);
  run(2min, 100ms);
  EXPECT_EQ(lag_.value(), 400ms);
}

}  // namespace
}  // namespace framelock::srt_in
