#include "schedule/hop_budget.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace framelock::schedule {
namespace {

constexpr Duration kLead = 97ms;  // For hops of 25 ms.

/// Three hubs that are usually 20 to 40 ms apart, and have measured 25 for some time.
class Budget : public testing::Test {
 protected:
  Budget() {
    for (int second = 0; second < 3; ++second) measure({25ms, 25ms, 25ms}, kLead, 1s);
  }

  void measure(const Hops& hops, Duration lead = kLead, Duration after = 20ms) {
    budget.measure({Hop{hops[0], up[0]}, Hop{hops[1], up[1]}, Hop{hops[2], up[2]}}, {40ms, 40ms, 40ms});
    budget.fit(now += after, lead);
  }

  HopBudget budget;
  PerMember<bool> up{true, true, true};
  MonoTime now;
};

TEST_F(Budget, OneVerySlowRouterChangesNeitherTheLeadNorTheWaits) {
  for (int second = 0; second < 100; ++second) measure({25ms, 500ms, 500ms}, kLead, 1s);
  EXPECT_EQ(lead_for(budget.allowed()), kLead);
  EXPECT_EQ(budget.waits(), (Hops{25ms, 25ms, 25ms}));
  EXPECT_FALSE(budget.is_slow(0));
  EXPECT_TRUE(budget.is_slow(1));
  EXPECT_TRUE(budget.is_beyond_limit(1));
}

TEST_F(Budget, ANewRouterInASeatIsWaitedForAtOnceAndNoWaitFallsMeanwhile) {
  budget.forget_routes();
  EXPECT_EQ(budget.waits(), (Hops{25ms, 25ms, 25ms}));
  const Hops longer{25ms, 70ms, 70ms};
  measure(longer);
  EXPECT_EQ(budget.allowed(), longer);
}

TEST_F(Budget, ARouteThatHasGrownForGoodIsWaitedForAgain) {
  const Hops longer{25ms, 70ms, 70ms};
  for (int second = 0; second < 25; ++second) measure(longer, kLead, 1s);
  EXPECT_TRUE(budget.is_beyond_limit(1));
  for (int second = 0; second < 10; ++second) measure(longer, kLead, 1s);
  EXPECT_EQ(budget.allowed(), longer);

  measure({25ms, 25ms, 25ms});
  measure(longer);
  EXPECT_TRUE(budget.is_beyond_limit(1)) << "the old route came back in between";
}

TEST_F(Budget, KnownBugAHubThatNeedsAVeryLongLeadIsWaitedForInTheEnd) {
  for (int second = 0; second < 100; ++second) measure({25ms, 70ms, 70ms}, kLead, 1s);
  ASSERT_FALSE(budget.is_beyond_limit(1));
  for (int second = 0; second < 100; ++second) measure({25ms, 200ms, 200ms}, kLead, 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(budget.is_beyond_limit(1)), "is_beyond_limit");
}

TEST(HopBudget, AHubThatIsFarTooSlowFromTheStartIsNotWaitedFor) {
  HopBudget budget;
  budget.measure({Hop{20ms, true}, Hop{420ms, true}, Hop{420ms, true}}, {20ms, 20ms, 20ms});
  EXPECT_EQ(budget.allowed(), (Hops{20ms, 20ms, 20ms}));
}

TEST_F(Budget, ALongerPathIsWaitedForOnlyOnceTheLeadHasRoom) {
  const Hops longer{25ms, 45ms, 45ms};
  measure(longer);
  EXPECT_EQ(budget.allowed(), longer);
  EXPECT_EQ(budget.waits(), (Hops{25ms, 25ms, 25ms}));
  measure(longer, lead_for(longer));
  EXPECT_EQ(budget.waits(), longer);
}

TEST_F(Budget, ALeadThatFallsJustAsARouterSlowsTakesTheWaitsWithIt) {
  measure({25ms, 45ms, 45ms}, 200ms, 1s);
  measure({25ms, 45ms, 45ms});
  EXPECT_EQ(budget.waits(), (Hops{25ms, 25ms, 25ms}));
}

TEST_F(Budget, DelayThatAllHopsShareIsWaitedForAtOnce) {
  measure({125ms, 125ms, 125ms});
  EXPECT_EQ(budget.allowed(), (Hops{125ms, 125ms, 125ms}));
  EXPECT_EQ(budget.waits(), budget.allowed());
}

TEST_F(Budget, TheLastTwoRoutersWaitForEachOther) {
  up = {true, false, false};
  measure({300ms, 25ms, 25ms});
  EXPECT_EQ(budget.waits(), (Hops{300ms, 25ms, 25ms}));
  EXPECT_FALSE(budget.is_slow(0));
}

TEST(HopBudget, AHubThatWasAlwaysFurtherThanTheShowFileSaysIsNotSlow) {
  HopBudget budget;
  budget.measure({Hop{20ms, true}, Hop{140ms, true}, Hop{140ms, true}}, {80ms, 80ms, 80ms});
  EXPECT_EQ(budget.allowed(), (Hops{20ms, 140ms, 140ms}));
}

}  // namespace
}  // namespace framelock::schedule
