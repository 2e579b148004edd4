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

}  // namespace
}  // namespace framelock
