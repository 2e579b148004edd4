#include <gtest/gtest.h>

#include "desk/api/desk_handle.h"

namespace framelock {
namespace {

TEST(Snapshots, AViewStopsBeingLiveOnTimeThoughTheControlThreadHasNotRun) {
  constexpr Id kProduction{1};
  const MonoTime end(10s);
  Snapshot snapshot{
      .views = std::make_shared<const Views>(Views{{kProduction, {.live = true, .live_until = end}}}),
      .time = ShowTime(1h),
      .taken = end - 1ms};
  EXPECT_TRUE(snapshot.is_live(kProduction));
  snapshot.taken = end;
  EXPECT_FALSE(snapshot.is_live(kProduction));
}

}  // namespace
}  // namespace framelock
