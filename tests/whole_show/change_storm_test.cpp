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
  EXPECT_GT(outcome.acknowledged, 0);
  EXPECT_GT(outcome.applied + outcome.refused, 0);
}
INSTANTIATE_TEST_SUITE_P(Seeds, ChangeStorms, testing::Range<std::uint64_t>(1, 25));

}  // namespace
}  // namespace framelock::sim
