#include "drill/run/stall_watch.h"

#include <gtest/gtest.h>

#include <array>
#include <future>

#include "drill/faults/fault_layer.h"
#include "support/scratch.h"

namespace framelock::drill {
namespace {

TEST(StallWatch, ExcusesASlowSyncAfterItsFirstFiftyMillisecondsAndAFailedOneNever) {
  const Scratch folder;
  std::array<Span, 3> calls;
  std::size_t count = 0;
  std::promise<void> third_call;
  StallWatch watch;
  const auto fails_and_then_works = [&](int /*descriptor*/) {
    if (count == calls.size()) return -1;
    Span& call = calls[count++];
    call.begin = true_time();
    std::this_thread::sleep_for(80ms);
    call.end = true_time();
    if (count == calls.size()) third_call.set_value();
    return count == 2 ? 0 : -1;
  };
  watch.watch_disk(folder.path(), fails_and_then_works);
  third_call.get_future().wait();

  const std::vector<Span> slow = watch.take_slow_syncs();
  ASSERT_EQ(slow.size(), 1U);
  EXPECT_GE(slow[0].begin, calls[0].end + 100ms + 50ms);
  EXPECT_LE(slow[0].begin, calls[1].begin + 50ms);
  EXPECT_GE(slow[0].end, calls[1].end);
  EXPECT_LE(slow[0].end, calls[2].begin - 100ms);
  EXPECT_TRUE(is_empty(folder.path()));
}

}  // namespace
}  // namespace framelock::drill
