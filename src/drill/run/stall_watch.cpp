#include "drill/run/stall_watch.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "drill/faults/fault_layer.h"
#include "io/cores.h"
#include "io/priority.h"

namespace framelock::drill {
namespace {

constexpr Duration kSleep = 1ms;
constexpr Duration kStall = 5ms;

}  // namespace

StallWatch::StallWatch() {
  for (const int core : usable_cores()) {
    const pthread_t thread =
        threads_.emplace_back([this](const std::stop_token& stop) { watch(stop); }).native_handle();
    real_time_ &= set_urgency(Urgency::kStallWatch, thread);
    keep_to_cores({core}, thread);
  }
}

void StallWatch::watch(const std::stop_token& stop) {
  for (ShowTime woke = true_time(); !stop.stop_requested();) {
    const ShowTime wanted = woke + kSleep;
    std::this_thread::sleep_for(kSleep);
    woke = true_time();
    if (woke - wanted <= kStall) continue;
    const std::scoped_lock lock(mutex_);
    stalls_.push_back({wanted, woke});
    // Waiting for the lock is no fault of the machine's.
    woke = true_time();
  }
}

std::vector<Span> StallWatch::take_stalls() {
  const std::scoped_lock lock(mutex_);
  return merged(std::exchange(stalls_, {}));
}

std::vector<Span> merged(std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::begin);
  std::vector<Span> apart;
  for (const Span& span : spans) {
    if (apart.empty() || !apart.back().overlaps(span)) apart.push_back(span);
    apart.back().end = std::max(apart.back().end, span.end);
  }
  return apart;
}

}  // namespace framelock::drill
