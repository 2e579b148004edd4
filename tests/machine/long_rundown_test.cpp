#include <gtest/gtest.h>

#include "machine/fixture.h"
#include "schedule/followers.h"

namespace framelock {
namespace {

constexpr Id kLeader = kOut1;

TEST(Followers, ThatAreAddedUnderALongRundownMissNoBookingThoughThereIsNoRoomForAll) {
  constexpr int kFollowers = 6;
  constexpr FrameNumber kApart = 400;
  Changes outputs{{kLeader, {camera(1)}}};
  std::map<Id, Id> leaders;
  for (std::uint32_t number = 1; number <= kFollowers; ++number) {
    outputs[Id{200 + number}] = {camera(1)};
    leaders[Id{200 + number}] = kLeader;
  }
  Machine machine;
  machine.adopt(outputs, kStart - 100);
  for (int number = 1; number <= 1000; ++number)
    ASSERT_EQ(machine.press("anna", exact(kLeader, 2 + number % 2, kStart + number * kApart)).result,
              Result::kAck);
  Adopt next = adopt_of(outputs, kStart, machine.state.adoption.version + 1);
  next.leaders = leaders;
  apply_slot(machine.state, kStart, 0, {.adopt = next});
  ASSERT_EQ(count_bookings(machine.state), kMaxBookingsWithCopies);

  int slots = 0;
  for (FrameNumber tick = kStart + 1; tick <= kStart + 20 * kApart; ++tick) {
    const CommandBatch batch{.copies_near_bookings = lacks_near_bookings(machine.state, tick)};
    slots += batch.empty() ? 0 : 1;
    apply_slot(machine.state, tick, 0, batch);
    for (const auto& [follower, leader] : leaders)
      ASSERT_EQ(machine.on_air(follower, tick), machine.on_air(leader, tick)) << tick - kStart;
  }
  EXPECT_LT(slots, 20);
  EXPECT_LT(count_bookings(machine.state), kMaxBookingsWithCopies + 4 * kFollowers);
}

}  // namespace
}  // namespace framelock
