#include "io/home_core.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/cores.h"

namespace framelock {
namespace {

TEST(HomeCore, OnlyABusyThreadTakesOne) {
  EXPECT_TRUE(HomeCore::is_to_stay(40ms, {.ran = 4ms}, false));
  EXPECT_FALSE(HomeCore::is_to_stay(40ms, {.ran = 1ms}, false));
  EXPECT_FALSE(HomeCore::is_to_stay(40ms, {.ran = 1ms}, true));
}

TEST(HomeCore, AThreadLeavesOneWhereItWaitsAndSettlesAgain) {
  EXPECT_TRUE(HomeCore::is_to_stay(40ms, {.ran = 20ms, .waited = 4ms}, true));
  EXPECT_FALSE(HomeCore::is_to_stay(40ms, {.ran = 20ms, .waited = 8ms}, true));
  EXPECT_TRUE(HomeCore::is_to_stay(40ms, {.ran = 20ms, .waited = 8ms}, false));
}

/// The times that it gives are its own, so the machine's load has no say.
class HomeCoreOfAThread : public testing::Test {
 protected:
  static void in_a_thread(const std::function<void(HomeCore&)>& test) {
    std::jthread([&] {
      HomeCore home;
      home.tend(MonoTime(1h));
      RunQueueClock clock;
      for (Duration ran{}; ran < 10ms;) ran += clock.take().ran;
      home.tend(MonoTime(1h + 40ms));
      EXPECT_EQ(own_cores(), std::vector{sched_getcpu()});
      test(home);
    }).join();
  }
};

TEST_F(HomeCoreOfAThread, IsGivenUpWhenItIdles) {
  const std::vector<int> before = own_cores();
  in_a_thread([&](HomeCore& home) {
    home.tend(MonoTime(2h));
    EXPECT_EQ(own_cores(), before);
  });
}

TEST_F(HomeCoreOfAThread, LeavesTheCoresThatSomebodyHasGivenMeanwhile) {
  std::vector<int> others = own_cores();
  in_a_thread([&](HomeCore& home) {
    if (others.size() > 1) std::erase(others, sched_getcpu());
    keep_to_cores(others, pthread_self());
    home.tend(MonoTime(2h));
    EXPECT_EQ(own_cores(), others);
  });
}

}  // namespace
}  // namespace framelock
