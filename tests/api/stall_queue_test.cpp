#include "desk/api/stall_queue.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace framelock {
namespace {

/// The operator's name stands for the command.
std::string names_of(const std::vector<StallQueue::Entry>& entries) {
  std::string names;
  for (const auto& entry : entries) names += entry.press.operator_name;
  return names;
}

std::string order_of(const std::vector<Press>& presses) {
  StallQueue queue{MonoTime()};
  for (const Press& press : presses) queue.add({press, {}});
  return names_of(queue.beat(MonoTime(StallQueue::kBeat)));
}

TEST(StallQueue, SortsOneSendersCommandsByNumberOrElseByDate) {
  EXPECT_EQ(order_of({{"c", "s", {}, 30}, {"a", "s", {}, 10}, {"b", "s", {}, 20}}), "abc");
  EXPECT_EQ(order_of({{"b", "s", 2, 10}, {"a", "s", 1, 20}}), "ab");
  EXPECT_EQ(order_of({{"a", "s", {}, 10}, {"b", "s", {}, 10}, {"c", "s"}}), "abc");
  EXPECT_EQ(order_of({{"a", "s", {}, 20}, {"b", "t", {}, 10}}), "ab");
  EXPECT_EQ(order_of({{"b", "s", {}, 20}, {"c", "s"}, {"a", "s", {}, 10}}), "abc");
}

TEST(StallQueue, KnownBugSortsCommandsThatHaveNeither) {
  const Press older{.operator_name = "a", .sender = "s", .arrived = MonoTime(10ms)};
  const Press newer{.operator_name = "b", .sender = "s", .arrived = MonoTime(300ms)};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(order_of({newer, older}), "ab"), "order_of");
}

TEST(StallQueue, KeepsTheOrderOfAConnection) {
  const Press first{.operator_name = "a", .sender = "s", .pressed_frame = 20, .connection = 1};
  const Press second{.operator_name = "b", .sender = "s", .pressed_frame = 10, .connection = 1};
  EXPECT_EQ(order_of({first, second}), "ab");
}

TEST(StallQueue, HoldsForOneBeatEvenIfEveryBeatIsLate) {
  StallQueue queue{MonoTime()};
  EXPECT_FALSE(queue.is_gathering(MonoTime(60ms)));
  EXPECT_TRUE(queue.is_gathering(MonoTime(1s)));
  queue.add({});
  EXPECT_TRUE(queue.beat(MonoTime(1s)).empty());
  EXPECT_EQ(queue.beat(MonoTime(2s)).size(), 1);
  queue.add({});
  EXPECT_EQ(queue.beat(MonoTime(2050ms)).size(), 1);
  EXPECT_FALSE(queue.is_gathering(MonoTime(2060ms)));
}

TEST(StallQueue, GathersAfterASecondStallAsAfterTheFirst) {
  StallQueue queue{MonoTime()};
  queue.add({{"a", "s", {}, 10}, {}});
  EXPECT_TRUE(queue.beat(MonoTime(300ms)).empty());
  queue.add({{"c", "s", {}, 30}, {}});
  EXPECT_EQ(names_of(queue.beat(MonoTime(700ms))), "a");
  EXPECT_TRUE(queue.is_gathering(MonoTime(701ms)));
  queue.add({{"b", "s", {}, 20}, {}});
  EXPECT_EQ(names_of(queue.beat(MonoTime(750ms))), "bc");
}

TEST(StallQueue, SendsAnOlderCommandWithOneThatHasWaitedItsBeat) {
  StallQueue queue{MonoTime()};
  queue.add({{"b", "s", {}, 20}, {}});
  EXPECT_TRUE(queue.beat(MonoTime(1s)).empty());
  queue.add({{"c", "s", {}, 30}, {}});
  queue.add({{"a", "s", {}, 10}, {}});
  EXPECT_EQ(names_of(queue.beat(MonoTime(2s))), "ab");
  EXPECT_EQ(names_of(queue.beat(MonoTime(3s))), "c");
}

}  // namespace
}  // namespace framelock
