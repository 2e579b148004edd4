#include "media/limit_finder.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

class FindingALimit : public testing::Test {
 protected:
  static constexpr Duration kSpan = 200ms;

  void add(double loss, bool overflows = false) {
    now += kSpan;
    finder.add(now, {.span = kSpan,
                     .offered = finder.rate() ? std::min(*finder.rate(), 9e6) : 9e6,
                     .loss = loss,
                     .least_loss = loss,
                     .peers = 3,
                     .overflows = overflows});
  }

  MonoTime now{1h};
  LimitFinder finder;
};

TEST_F(FindingALimit, KeepsItWhileTheLoadIsStillBeingThinnedButNotOnceThatHasFailed) {
  for (int sample = 0; sample < 20 && !finder.is_thinning(); ++sample) add(0.45);
  add(0);
  ASSERT_TRUE(finder.has_found_policer());
  for (int sample = 0; sample < 5; ++sample) add(0, true);
  EXPECT_FALSE(finder.gives_way(now));
  for (int sample = 0; sample < 6; ++sample) add(0, true);
  EXPECT_TRUE(finder.gives_way(now));
}

}  // namespace
}  // namespace framelock
