#include "time/rate.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "io/platform.h"
#include "time/timebase.h"
#include "time/timecode.h"

namespace {
std::atomic<int> kernel_tai_offset = 0;
}

/// Takes the place of the C library's, since a test may not set the kernel's own offset.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto result = syscall(SYS_clock_gettime, clock == CLOCK_TAI ? CLOCK_REALTIME : clock, time);
  if (clock == CLOCK_TAI) time->tv_sec += kernel_tai_offset;
  return static_cast<int>(result);
}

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

TEST(Rate, AgreesWithArithmeticOf128Bits) {
  EXPECT_TRUE(rc::check([](std::int64_t any) {
    const Rate rate = *rc::gen::element(any_rate(), Rate{1'000'000, 999'999}, Rate{999'999, 4167});
    const __int128_t ns = any / 2;
    const __int128_t second = rate.seconds * 1'000'000'000;
    const FrameNumber frame = rate.frame_at(ShowTime(Duration(any / 2)));
    RC_ASSERT((frame * second <= ns * rate.frames && ns * rate.frames < (frame + 1) * second));
    const __int128_t excess =
        __int128_t{rate.capture(frame).time_since_epoch().count()} * rate.frames - frame * second;
    RC_ASSERT((excess >= 0 && excess < rate.frames));
  }));
}

TEST(Rate, FractionalPeriodsDoNotAccumulateError) {
  const Rate rate{60000, 1001};
  const FrameNumber frame = rate.frame_at(kToday);
  EXPECT_EQ(rate.capture(frame + 60000) - rate.capture(frame), 1001s);
}

TEST(Rate, RefusesWhatIsNotARate) {
  for (const char* text : {"", "0", "-50", "50/0", "59.9", "nan", "5e1", "50/", "1/2", "241", "50 "}) {
    EXPECT_FALSE(Rate::parse(text)) << text;
  }
  EXPECT_EQ(Rate::parse("100/2")->to_string(), "50");
}

TEST(Rate, ARoundedNtscRateStandsForTheExactOne) {
  for (const auto& [typed, meant] : {std::pair{"59.94", "60000/1001"},
                                     {"59940/1000", "60000/1001"},
                                     {"2997/100", "30000/1001"},
                                     {"29.97", "30000/1001"},
                                     {"23.976", "24000/1001"},
                                     {"23.98", "24000/1001"},
                                     {"119.88", "120000/1001"},
                                     {"60.0", "60"},
                                     {"25/2", "25/2"}}) {
    EXPECT_EQ(Rate::parse(typed).value_or(Rate{0}).to_string(), meant) << typed;
  }
}

TEST(Rate, ClocksAndTimecodesFollowTheKernelThroughALeapSecond) {
  const auto utc_day = 20'000 * 24h;
  for (const auto& [kernel, ahead] : {std::pair{38, 38s}, {37, 37s}, {1, 38s}, {0, 37s}}) {
    kernel_tai_offset = kernel;
    EXPECT_EQ(timecode_of({}, Rate{}.frame_at(ShowTime(utc_day + ahead))).label(), "00:00:00:00") << kernel;
    const Duration before = std::chrono::system_clock::now().time_since_epoch();
    const Duration utc = real_platform().wall().time_since_epoch() - ahead;
    EXPECT_GE(utc, before);
    EXPECT_LE(utc, std::chrono::system_clock::now().time_since_epoch());
  }
}

TEST(Rate, TimecodeIsUtcTimeOfDay) {
  const Rate rate;
  const FrameNumber midnight = rate.frame_at(ShowTime(20'000 * 24h + tai_ahead_of_utc()));
  EXPECT_EQ(timecode_of(rate, midnight + 3).label(), "00:00:00:03");
  EXPECT_EQ(timecode_of(rate, midnight - 1).label(), "23:59:59:49");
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
