#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "io/loop.h"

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

}  // namespace
}  // namespace framelock
