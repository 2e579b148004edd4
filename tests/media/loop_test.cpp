#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <future>

#include "io/loop.h"
#include "io/priority.h"

namespace framelock {
namespace {

TEST(Doze, ALoopSleepsThroughADescriptorAndEmptiesItWhenItWakes) {
  constexpr int kEvents = 40;
  const Descriptor counter(eventfd(0, EFD_NONBLOCK | EFD_SEMAPHORE));
  std::atomic<int> handled = 0;
  std::atomic<int> polls = 0;
  Loop loop;
  const auto take_one = [&] {
    eventfd_t one = 0;
    handled += eventfd_read(counter.get(), &one) == 0 ? 1 : 0;
  };
  loop.watch(counter.get(), take_one, false);
  loop.start("test", [&](MonoTime /*now*/) {
    loop.set_dozing(true);
    ++polls;
    return kNever;
  });
  for (int event = 0; event < kEvents; ++event) {
    eventfd_write(counter.get(), 1);
    std::this_thread::sleep_for(1ms);
  }
  loop.wake();
  while (handled < kEvents) std::this_thread::sleep_for(1ms);
  EXPECT_LT(polls, kEvents / 2);
}

TEST(LiveLoop, OneThatNeverRestsLetsAnEqualHaveTheCore) {
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  const auto settle = [&] {
    set_urgency(Urgency::kRouting);
    sched_setaffinity(0, sizeof core, &core);
  };
  std::atomic<bool> is_busy = false;
  std::atomic<int> turns_beside_it = 0;
  Loop control;
  control.start("control", [&](MonoTime now) {
    settle();
    turns_beside_it += is_busy ? 1 : 0;
    return now + 1ms;
  });
  std::promise<void> ended;
  Loop worker;
  worker.start("worker", [&, until = std::optional<MonoTime>()](MonoTime now) mutable {
    if (!until) {
      settle();
      until = now + 5s;
      is_busy = true;
    }
    if (now < *until && turns_beside_it < 20) return now;
    if (is_busy.exchange(false)) ended.set_value();
    return kNever;
  });
  ended.get_future().wait();
  EXPECT_GE(turns_beside_it, 20);
}

}  // namespace
}  // namespace framelock
