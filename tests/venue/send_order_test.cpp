#include "venue/send_order.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

Route route_of(Duration quickest) { return {.lanes = {{.way = quickest}}, .quickest = quickest}; }

TEST(Copy, ItsLossCanBeKnownByThePathsThatItTookThoughTheyNowSeemDown) {
  const MonoTime sent = MonoTime{} + 1h;
  EXPECT_EQ(Copy(Id{1}, route_of(50ms), sent).soonest_nack(route_of(80ms)), sent + 100ms);
}

TEST(Copy, ItsLossCanBeToldByAQuickerPathThatHasReturned) {
  const MonoTime sent = MonoTime{} + 1h;
  EXPECT_EQ(Copy(Id{1}, route_of(80ms), sent).soonest_nack(route_of(50ms)), sent + 130ms);
}

}  // namespace
}  // namespace framelock
