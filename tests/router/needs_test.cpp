#include "router/needs.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

/// With a path of 80 ms up, and one of 50 that has been silent for this long.
Duration round_trip_after(Duration silence) {
  Show show;
  show.flows[Id{1}] = {.mbps = 30};
  LinkHealth link{.up = true};
  link.paths[1] = {.delay = 50ms, .silence = silence};
  link.paths[2] = {.up = true, .delay = 80ms};
  return time_need(show, {Id{1}, 0, kForever, Priority::kOnAir, 300ms}, Id{2}, link).round_trip;
}

TEST(Need, AResendIsHopedForByAPathThatHasOnlyJustFallenSilent) {
  EXPECT_EQ(round_trip_after(100ms), 110ms);
  EXPECT_EQ(round_trip_after(1s), 170ms);
}

}  // namespace
}  // namespace framelock
