#include "io/home_core.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "io/cores.h"
#include "io/priority.h"
#include "wire/port.h"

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

/// A real-time thread, so that ordinary programs never make it wait. It gives its own times.
class LiveHomeCore : public testing::Test {
 protected:
  void SetUp() override {
    if (cores.size() < 2) GTEST_SKIP() << "It needs two cores.";
    if (!std::async(std::launch::async, [] { return set_urgency(Urgency::kPlayout); }).get())
      GTEST_SKIP() << "It needs the right to real-time priority.";
  }

  static void at_home(const std::function<void(HomeCore&, int core)>& test) {
    std::jthread([&] {
      set_urgency(Urgency::kRouting);
      HomeCore home;
      home.tend(MonoTime(1h), kNever);
      RunQueueClock clock;
      clock.take();
      for (Duration ran{}; ran < 10ms;) ran += clock.take().ran;
      home.tend(MonoTime(1h + 40ms), kNever);
      const int core = sched_getcpu();
      EXPECT_EQ(own_cores(), std::vector{core});
      test(home, core);
    }).join();
  }

  const std::vector<int> cores = own_cores();
};

TEST_F(LiveHomeCore, IsGivenUpWhenTheThreadIdles) {
  at_home([&](HomeCore& home, int /*core*/) {
    home.tend(MonoTime(2h), kNever);
    EXPECT_EQ(own_cores(), cores);
  });
}

TEST_F(LiveHomeCore, GivesWayToCoresThatSomebodyHasGivenTheThread) {
  at_home([&](HomeCore& home, int core) {
    std::vector<int> others = cores;
    std::erase(others, core);
    keep_to_cores(others, pthread_self());
    home.tend(MonoTime(2h), kNever);
    EXPECT_EQ(own_cores(), others);
  });
}

TEST_F(LiveHomeCore, IsLeftWhileAnotherThreadHoldsIt) {
  at_home([&](HomeCore& home, int core) {
    std::atomic<bool> is_holding = false;
    std::atomic<bool> has_let_go = false;
    std::jthread holder([&](const std::stop_token& stop) {
      set_urgency(Urgency::kControl);
      is_holding = true;
      const auto until = std::chrono::steady_clock::now() + 800ms;
      while (!stop.stop_requested() && std::chrono::steady_clock::now() < until) {
      }
      has_let_go = true;
    });
    while (!is_holding) std::this_thread::sleep_for(1ms);
    EXPECT_FALSE(has_let_go);
    EXPECT_NE(sched_getcpu(), core);
    holder.request_stop();
    home.tend(MonoTime(1h + 41ms), kNever);
    EXPECT_EQ(own_cores(), cores);
  });
}

}  // namespace
}  // namespace framelock
