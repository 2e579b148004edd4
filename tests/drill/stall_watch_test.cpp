#include "drill/run/stall_watch.h"

#include <gtest/gtest.h>

#include "drill/faults/fault_layer.h"
#include "io/child.h"
#include "io/cores.h"
#include "io/priority.h"

namespace framelock::drill {
namespace {

TEST(StallWatch, DatesAStallFromWhenItsCoreLastRan) {
  const ShowTime slept(1h);
  EXPECT_FALSE(StallWatch::stall_in({slept, slept + 6ms}));
  const Span stall = StallWatch::stall_in({slept, slept + 22ms}).value();
  EXPECT_TRUE(stall.overlaps({slept - 200ms, slept + 680us})) << "a frame that fell due during the sleep";
  EXPECT_FALSE(stall.overlaps({slept - 200ms, slept - 1us}));
  EXPECT_EQ(stall.end, slept + 22ms);
}

TEST(LiveStallWatch, SeesAStopOfTheWholeProcess) {
  StallWatch watch;
  if (!watch.real_time()) GTEST_SKIP() << "It needs the right to real-time priority.";
  const ShowTime began = true_time();
  Child({"sh", "-c", "sleep 0.1; kill -STOP $PPID; sleep 0.2; kill -CONT $PPID; sleep 0.1"}).wait(10s);
  EXPECT_GT(time_covered({began, true_time()}, watch.take_stalls()), 100ms);
}

// The host may truly stall in any one trial, so the least of five counts.
TEST(LiveStallWatch, TakesNoLoadForAStallEvenIfThatKeepsItFromItsCore) {
  const std::vector<int> cores = usable_cores();
  keep_to_cores({cores.front()}, pthread_self());
  StallWatch watch;
  const sched_param above_the_watch{static_cast<int>(Urgency::kStallWatch) + 1};
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &above_the_watch);
  Duration least = Duration::max();
  for (int trial = 0; trial < 5; ++trial) {
    std::this_thread::sleep_for(20ms);
    const Span busy{true_time(), true_time() + 40ms};
    while (true_time() < busy.end) {
    }
    std::this_thread::sleep_for(20ms);
    least = std::min(least, time_covered(busy, watch.take_stalls()));
  }
  set_urgency(Urgency::kOrdinary);
  keep_to_cores(cores, pthread_self());
  EXPECT_EQ(least, 0ns);
}

}  // namespace
}  // namespace framelock::drill
