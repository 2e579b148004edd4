#include "venue/twins/twin_watch.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

Timebase locked_at(MonoTime now, ShowTime time) {
  return {.locked = true, .mono_origin = now, .show_origin = time};
}

TEST(TwinWatch, OneRoutersWrongClockHidesNoOthersNews) {
  const MonoTime now{1h};
  const ShowTime time{1000h};
  for (const Duration error : {-37s, 37s}) {
    TwinWatch watch;
    watch.take(now, {.id = Id{1}}, {.is_up = true, .said = time - 20ms});
    watch.take(now, {.id = Id{2}}, {.is_up = true, .said = time + error});
    watch.take(now, {.id = Id{3}}, {.is_up = true, .said = time - 90ms});
    EXPECT_EQ(watch.standing(now, locked_at(now, time)).routers_said, time - 20ms);
  }
}

TEST(TwinWatch, NewsIsNotDatedByAHostsClock) {
  const MonoTime now{1h};
  const ShowTime time{1000h};
  TwinWatch watch;
  watch.take(now, {.id = Id{1}}, {.is_up = true, .said = time});
  EXPECT_EQ(watch.standing(now, {.mono_origin = now, .show_origin = time + 1h}).heard, time);
}

TEST(TwinWatch, ATwinThatReturnsIsGoneUntilItHasTheTime) {
  const MonoTime now{1h};
  const ShowTime time{1000h};
  TwinWatch watch;
  watch.take(now, {.id = Id{1}}, {.is_up = true, .said = time});
  EXPECT_TRUE(watch.standing(now, locked_at(now, time)).is_gone);
  watch.take(now, {.id = Id{1}}, {.is_up = true, .status = {.said = time}, .said = time});
  EXPECT_FALSE(watch.standing(now, locked_at(now, time)).is_gone);
}

}  // namespace
}  // namespace framelock
