// Ledgers that take longer to fetch than any wait of a start lasts by itself.
#include "schedule/member_rig.h"

namespace framelock::schedule::sim {
namespace {

constexpr Duration kFetchTime = 7s;

class SlowLedgers : public MemberRig {
 protected:
  SlowLedgers() : MemberRig({.are_ledgers_long = true, .fetch_time = kFetchTime}) {}

  /// Two offers, one after the other, and then the opening.
  void run_a_start() { run(3 * kFetchTime + 1s); }
};

TEST_F(SlowLedgers, AStartWaitsForThemAndTakesOneTryOfAllThree) {
  run_a_start();
  const std::uint64_t take = press();
  run(100ms);
  ASSERT_TRUE(cluster.pressed(take).answered);
  cut_power();
  run_a_start();
  for (int member = 0; member < kMembers; ++member) {
    EXPECT_TRUE(logic(member).votes() && has(member, take));
    EXPECT_EQ(logic(member).life().count, 0);
    EXPECT_EQ(logic(member).state().seats[member].claimed, kNoTick);
  }
}

TEST_F(SlowLedgers, ARouterThatRejoinsCatchesUpFromTheTicksThatWereKeptForIt) {
  run_a_start();
  restart(0);
  for (Duration spent{}; spent < kFetchTime + 2s; spent += 40ms) {
    press();
    run(40ms);
  }
  EXPECT_TRUE(logic(0).votes() && on_time(0));
  EXPECT_EQ(logic(0).counters().ledgers_loaded, 0);
}

}  // namespace
}  // namespace framelock::schedule::sim
