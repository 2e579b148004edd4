#include "receiver/load_budget.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

TEST(LoadBudget, OneSlowPeriodDoesNotMakeAWidePortShortButTwoDo) {
  LoadBudget budget;
  const auto measure = [&](double copies, Duration standing) {
    const LoadSample load{.burst_rate = copies, .rate = copies, .standing = standing, .longest = 10ms};
    EXPECT_TRUE(budget.update(load, 1, 20ms));
  };
  measure(9, 0ms);
  measure(6, 2ms);
  measure(0.4, 5ms);
  EXPECT_FALSE(budget.is_port_short());
  measure(0.4, 15ms);
  EXPECT_TRUE(budget.is_port_short());
}

TEST(LoadBudget, ASuddenQueueShowsAShortPortIfItPassesUnderOneCopyOfTwoSenders) {
  const auto is_short = [](double copies, const std::set<Id>& senders) {
    LoadBudget budget;
    const LoadSample load{.burst_rate = copies,
                          .rate = copies,
                          .longest = 9ms,
                          .was_idle = true,
                          .is_sudden = true,
                          .senders = senders};
    EXPECT_TRUE(budget.update(load, 1, 20ms));
    EXPECT_GE(budget.copies(), Allowance::kCatchingUp) << "the first replica sheds nothing yet";
    return budget.is_port_short();
  };
  EXPECT_TRUE(is_short(0.9, {Id{1}, Id{2}}));
  EXPECT_FALSE(is_short(0.9, {Id{1}}));
  EXPECT_FALSE(is_short(1.3, {Id{1}, Id{2}}));
}

}  // namespace
}  // namespace framelock
