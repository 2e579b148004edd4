#include "schedule/bulk_budget.h"

#include <gtest/gtest.h>

#include <array>

namespace framelock::schedule {
namespace {

constexpr std::size_t kLongLedger = 1 << 20;

TEST(BulkBudget, AMemberThatAlwaysAsksFirstKeepsNoOtherWaiting) {
  BulkBudget budget;
  std::array<BulkBudget::Place, 3> places;
  std::vector<std::size_t> admitted;
  for (MonoTime now(1h); admitted.size() < 7; now += 1ms) {
    const std::size_t before = admitted.size();
    for (std::size_t member = 0; member < places.size(); ++member) {
      if (!budget.admits(now, places[member])) continue;
      budget.charge(now, kLongLedger);
      admitted.push_back(member);
    }
    ASSERT_LE(admitted.size(), before + 1);
  }
  EXPECT_EQ(admitted, (std::vector<std::size_t>{0, 1, 2, 0, 1, 2, 0}));
}

TEST(BulkBudget, APlaceThatIsGivenUpHoldsNobodyUp) {
  BulkBudget budget;
  const MonoTime now(1h);
  budget.charge(now, kLongLedger);
  BulkBudget::Place first;
  BulkBudget::Place second;
  ASSERT_FALSE(budget.admits(now, first));
  ASSERT_FALSE(budget.admits(now, second));
  const MonoTime later = budget.time_to_ask(now, second);
  EXPECT_FALSE(budget.admits(later, second));
  first.reset();
  EXPECT_TRUE(budget.admits(later, second));
}

}  // namespace
}  // namespace framelock::schedule
