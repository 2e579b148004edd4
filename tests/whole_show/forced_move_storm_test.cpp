#include "sim/show/forced_move_storm.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

namespace framelock::sim {
namespace {

class ForcedMoveStorms : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ForcedMoveStorms, LeaveReplacedRoutersNoDefiniteAnswer) {
  spdlog::set_level(spdlog::level::off);
  const ChangeStormOutcome outcome = play_forced_move_storm(GetParam());
  EXPECT_THAT(outcome.complaints, testing::IsEmpty());
  EXPECT_THAT(outcome.counts, testing::Contains(testing::Key("commands answered ack")));
}
INSTANTIATE_TEST_SUITE_P(Seeds, ForcedMoveStorms, testing::Range<std::uint64_t>(1, 13));
/// Both hubs are given the order, and their catalogues call the same era.
INSTANTIATE_TEST_SUITE_P(RivalOrders, ForcedMoveStorms, testing::Values<std::uint64_t>(98));

}  // namespace
}  // namespace framelock::sim
