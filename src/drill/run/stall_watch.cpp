#include "drill/run/stall_watch.h"

#include <fcntl.h>
#include <pthread.h>

#include <array>
#include <cstring>
#include <utility>

#include "drill/faults/fault_layer.h"
#include "io/cores.h"
#include "io/descriptor.h"
#include "io/priority.h"

namespace framelock::drill {
namespace {

constexpr Duration kSleep = 1ms;
constexpr Duration kStall = 5ms;

/// How long the thread that made it has been ready to run while others had its core.
class RunQueueClock {
 public:
  /// Since the last call. The kernel's Documentation/scheduler/sched-stats.rst gives the file's fields.
  Duration take_wait() {
    std::array<char, 80> line{};
    if (pread(file_.get(), line.data(), line.size() - 1, 0) <= 0) return 0ns;
    const char* second_field = std::strchr(line.data(), ' ');
    if (second_field == nullptr) return 0ns;
    const Duration total(std::strtoll(second_field, nullptr, 10));
    return total - std::exchange(total_, total);
  }

 private:
  Descriptor file_{open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
  Duration total_{};
};

}  // namespace

StallWatch::StallWatch() {
  if (getenv("FL_NOWATCH")) return;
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
  run_queue.take_wait();
  // A wait just before the kernel's count is read falls in the next sleep's time, so it comes off that too.
  Duration last_wait{};
  for (ShowTime woke = true_time(); !stop.stop_requested();) {
    const ShowTime slept = woke;
    std::this_thread::sleep_for(kSleep);
    woke = true_time();
    const Duration wait = run_queue.take_wait();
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
