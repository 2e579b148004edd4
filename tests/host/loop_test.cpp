#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <future>

#include "io/loop.h"
#include "io/priority.h"
#include "wire/moderation.h"

namespace framelock {
namespace {

TEST(Loop, AHeldOneSleepsThroughADescriptorAndEmptiesItBeforeItsNextPoll) {
  constexpr int kEvents = 10;
  const Descriptor counter(eventfd(0, EFD_NONBLOCK | EFD_SEMAPHORE));
  int handled = 0;
  std::promise<MonoTime> emptied;
  Loop loop;
  loop.watch(counter.get(), [&] {
    eventfd_t one = 0;
    handled += eventfd_read(counter.get(), &one) == 0 ? 1 : 0;
  });
  MonoTime due = kNever;
  loop.start("test", [&, first = true](MonoTime now) mutable {
    if (std::exchange(first, false)) {
      eventfd_write(counter.get(), kEvents);
      loop.hold_until(now + 1h);
      return due = now + 50ms;
    }
    loop.hold_until(now);
    if (handled == kEvents && std::exchange(handled, 0) != 0) emptied.set_value(now);
    return kNever;
  });
  const MonoTime emptied_at = emptied.get_future().get();
  EXPECT_GE(emptied_at, due);
}

TEST(Loop, OneThatHasNeverBeenHeldKeepsItsTimers) {
  std::promise<void> polled_again;
  Loop loop;
  loop.start("test", [&, polls = 0](MonoTime now) mutable {
    loop.hold_until(InterruptModerator().held_until());
    if (++polls == 2) polled_again.set_value();
    return now + 1ms;
  });
  EXPECT_EQ(polled_again.get_future().wait_for(1min), std::future_status::ready);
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

TEST(LiveLoop, AControlThreadThatNeverRestsLetsAWorkerHaveTheCore) {
  if (!std::async(std::launch::async, [] { return set_urgency(Urgency::kDrill); }).get())
    GTEST_SKIP() << "it needs real-time priority";
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  const auto own_level = [] {
    sched_param level{};
    sched_getparam(0, &level);
    return static_cast<Urgency>(level.sched_priority);
  };
  std::atomic<bool> is_busy = false;
  std::atomic<int> turns_beside_it = 0;
  std::promise<void> settled;
  Loop worker;
  worker.start("worker", [&, is_first = true](MonoTime now) mutable {
    if (std::exchange(is_first, false)) {
      worker.set_urgency(Urgency::kRouting);
      sched_setaffinity(0, sizeof core, &core);
      settled.set_value();
    }
    turns_beside_it += is_busy ? 1 : 0;
    return now + 1ms;
  });
  settled.get_future().wait();
  std::promise<Urgency> afterwards;
  Loop control;
  control.start("control", [&, until = std::optional<MonoTime>()](MonoTime now) mutable {
    if (!until) {
      control.set_urgency(Urgency::kControl);
      sched_setaffinity(0, sizeof core, &core);
      until = now + 5s;
      is_busy = true;
    }
    if (now < *until && turns_beside_it < 20) return now;
    if (is_busy.exchange(false)) afterwards.set_value(own_level());
    return kNever;
  });
  EXPECT_EQ(afterwards.get_future().get(), Urgency::kControl);
  EXPECT_GE(turns_beside_it, 20);
}

}  // namespace
}  // namespace framelock
