#include "io/refusals.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

const Batch kToOne{.path = 1, .peer = {.port = 1}};
const Batch kToOther{.path = 1, .peer = {.port = 2}};

TEST(Refusals, AFirewallThatLetsSomeSendsPassLeavesItsPathUp) {
  Refusals refusals;
  for (int send = 0; send < 1000; ++send) {
    EXPECT_FALSE(refusals.shows_path_down(MonoTime(send * 20ms), kToOne, EPERM));
    if (send % 4 == 0) refusals.note_success(kToOne);
  }
}

TEST(Refusals, NorIsItDownForTheEndOfABurst) {
  Refusals refusals;
  for (int send = 0; send < 100; ++send)
    EXPECT_FALSE(refusals.shows_path_down(MonoTime(send * 100us), kToOne, EPERM));
}

TEST(Refusals, OneThatRefusesAllToAPeerPutsItDownWhateverOthersGet) {
  Refusals refusals;
  for (int send = 1; send < 20; ++send) {
    EXPECT_EQ(refusals.shows_path_down(MonoTime(send * 10ms), kToOne, EPERM), send >= 8);
    refusals.note_success(kToOther);
  }
}

TEST(Refusals, AMissingRouteShowsAtOnceAndAFullQueueNever) {
  Refusals refusals;
  EXPECT_TRUE(refusals.shows_path_down({}, kToOne, ENETUNREACH));
  for (int send = 0; send < 20; ++send)
    EXPECT_FALSE(refusals.shows_path_down(MonoTime(send * 10ms), kToOne, ENOBUFS));
}

}  // namespace
}  // namespace framelock
