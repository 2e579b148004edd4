#include "time/rate.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "time/timebase.h"

namespace framelock {
namespace {

constexpr ShowTime kToday{1'799'100'000s};

Rate any_rate() { return *Rate::parse(*rc::gen::element("25", "50", "60", "60000/1001", "30000/1001")); }

TEST(Rate, FrameToTimeAndBackIsExact) {
  EXPECT_TRUE(rc::check([](std::int32_t offset) {
    const Rate rate = any_rate();
    const FrameNumber frame = rate.frame_at(kToday) + offset;
    const ShowTime capture = rate.capture(frame);
    RC_ASSERT(rate.frame_at(capture) == frame);
    RC_ASSERT(rate.frame_at(capture - 1ns) == frame - 1);
    RC_ASSERT(rate.frame_from(capture) == frame);
    RC_ASSERT(rate.frame_from(capture + 1ns) == frame + 1);
  }));
}

TEST(Rate, FractionalPeriodsDoNotAccumulateError) {
  const Rate rate{60000, 1001};
  const FrameNumber frame = rate.frame_at(kToday);
  EXPECT_EQ(rate.capture(frame + 60000) - rate.capture(frame), 1001s);
}

TEST(Rate, RefusesWhatIsNotARate) {
  for (const char* text : {"", "0", "-50", "50/0", "59.94", "50/", "1/2", "241", "50 "}) {
    EXPECT_FALSE(Rate::parse(text)) << text;
  }
  EXPECT_EQ(Rate::parse("100/2")->to_string(), "50");
}

TEST(Rate, TimecodeIsUtcTimeOfDay) {
  const Rate rate;
  const FrameNumber midnight = rate.frame_at(ShowTime(20'000 * 24h + kTaiAheadOfUtc));
  EXPECT_EQ(rate.timecode(midnight + 3), "00:00:00:03");
  EXPECT_EQ(rate.timecode(midnight - 1), "23:59:59:49");
}

TEST(Timebase, WakeUpIsNeverEarly) {
  EXPECT_TRUE(rc::check([](std::int32_t ahead_us, std::int16_t skew_steps) {
    const Timebase timebase{.mono_origin = MonoTime(5s), .show_origin = kToday, .skew = skew_steps * 1e-7};
    const ShowTime target = kToday + ahead_us * 1us;
    const Duration late = timebase.show(timebase.mono(target)) - target;
    RC_ASSERT(late >= 0ns && late < 5ns);
  }));
}

}  // namespace
}  // namespace framelock
