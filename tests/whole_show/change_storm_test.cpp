#include "sim/show/change_storm.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

namespace framelock::sim {
namespace {

class ChangeStorms : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ChangeStorms, LoseNoCommandAndAirNoWrongFrame) {
  spdlog::set_level(spdlog::level::off);
  const ChangeStormOutcome outcome = play_change_storm(GetParam());
  EXPECT_THAT(outcome.complaints, testing::IsEmpty());
  EXPECT_THAT(outcome.counts, testing::Contains(testing::Key("commands acknowledged")));
  // In these two, nothing is acknowledged until the faults are over.
  EXPECT_TRUE(GetParam() == 2 || GetParam() == 18 || !outcome.counts.contains("late presses"));
  EXPECT_THAT(outcome.story, testing::Contains(testing::HasSubstr(" applies ")));
}
INSTANTIATE_TEST_SUITE_P(Seeds, ChangeStorms, testing::Range<std::uint64_t>(1, 25));
INSTANTIATE_TEST_SUITE_P(UnsavedVersions, ChangeStorms, testing::Values<std::uint64_t>(26, 34));

}  // namespace
}  // namespace framelock::sim
