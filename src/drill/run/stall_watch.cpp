#include "drill/run/stall_watch.h"

#include <pthread.h>

#include <utility>

#include "drill/faults/fault_layer.h"
#include "io/cores.h"
#include "io/priority.h"
#include "io/run_queue_clock.h"

namespace framelock::drill {
namespace {

constexpr Duration kSleep = 1ms;
constexpr Duration kStall = 5ms;

}  // namespace

StallWatch::StallWatch() {
  for (const int core : usable_cores()) {
    const pthread_t thread =
        threads_.emplace_back([this](const std::stop_token& stop) { watch_core(stop); }).native_handle();
    real_time_ &= set_urgency(Urgency::kStallWatch, thread);
    keep_to_cores({core}, thread);
  }
}

std::optional<Span> StallWatch::stall_in(Span sleep) {
  // The core may have stopped at any time since it was last seen to run.
  return sleep.end - sleep.begin > kSleep + kStall ? std::optional(sleep) : std::nullopt;
}

void StallWatch::watch_core(const std::stop_token& stop) {
  RunQueueClock run_queue;
  run_queue.take();
  // A wait just before the kernel's count is read falls in the next sleep's time, so it comes off that too.
  Duration last_wait{};
  for (ShowTime woke = true_time(); !stop.stop_requested();) {
    const ShowTime slept = woke;
    std::this_thread::sleep_for(kSleep);
    woke = true_time();
    const Duration wait = run_queue.take().waited;
    const ShowTime woken = woke - wait - std::exchange(last_wait, wait);
    const std::optional<Span> stall = stall_in({slept, woken});
    if (!stall) continue;
    const std::scoped_lock lock(mutex_);
    stalls_.push_back(*stall);
    // Waiting for the lock is no fault of the machine's.
    woke = true_time();
  }
}

std::vector<Span> StallWatch::take_stalls() {
  if (!real_time_) return {};
  const std::scoped_lock lock(mutex_);
  return merged(std::exchange(stalls_, {}));
}

}  // namespace framelock::drill
