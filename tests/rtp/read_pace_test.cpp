#include "rtp/in/read_pace.h"

#include <gtest/gtest.h>

namespace framelock::rtp {
namespace {

/// The last frame was whole at 0 ms.
Duration next_read(Duration last, Duration room = 120ms, Duration time_to_fill = 100ms) {
  ReadPace pace;
  pace.set({}, room, time_to_fill);
  pace.note_whole_frame({});
  return pace.next(MonoTime(last)).time_since_epoch();
}

TEST(ReadPace, WaitsInMidFrameButNotAtItsEnd) {
  EXPECT_EQ(next_read(1ms), 6ms);
  EXPECT_EQ(next_read(17ms), 20200us);
}

TEST(ReadPace, LooksOftenForALateFrameUntilTheCameraHasStopped) {
  EXPECT_EQ(next_read(21ms), 22ms);
  EXPECT_EQ(next_read(50ms), 55ms);
}

TEST(ReadPace, DoesNotWaitWithLittleSlackOrASmallBuffer) {
  EXPECT_EQ(next_read(1ms, 25ms), 2ms);
  EXPECT_EQ(next_read(1ms, 120ms, 6ms), 2ms);
}

}  // namespace
}  // namespace framelock::rtp
