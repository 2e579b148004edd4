#include "drill/link_layer/scattered.h"

#include <gtest/gtest.h>

#include <map>

#include "drill/emulator/timetable.h"
#include "impairment/chance.h"

namespace framelock::drill {
namespace {

TEST(Scattered, GivesPacketsBackByTimeAndThenInTheirOrder) {
  Chance chance(1);
  Slots slots;
  Scattered scattered;
  std::multimap<MonoTime, std::uint32_t> expected;
  const auto pop = [&] {
    const auto first = expected.extract(expected.begin());
    ASSERT_EQ(scattered.next_due(), first.key());
    const Scattered::Packet packet = scattered.pop();
    ASSERT_EQ(packet.from, first.mapped());
    ASSERT_EQ(packet.slot[Slots::kBytes - 1], first.mapped() % 256);
    slots.give_back(packet.slot);
  };
  // Some are due before those that have been taken, as when a sender was held up.
  for (std::uint32_t number = 0; number < 50'000; ++number) {
    const auto tick = static_cast<Duration::rep>(number / 8 + chance.below(750));
    const MonoTime due = MonoTime{1h} + tick * Timetable::kTick;
    std::uint8_t* slot = slots.take();
    slot[Slots::kBytes - 1] = number % 256;
    scattered.add(due, {slot, Slots::kBytes, number});
    expected.emplace(due, number);
    while (!expected.empty() && chance.happens(number < 25'000 ? 0.45 : 0.6)) ASSERT_NO_FATAL_FAILURE(pop());
  }
  while (!expected.empty()) ASSERT_NO_FATAL_FAILURE(pop());
  EXPECT_EQ(scattered.next_due(), kNever);
}

}  // namespace
}  // namespace framelock::drill
