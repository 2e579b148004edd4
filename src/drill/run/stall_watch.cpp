#include "drill/run/stall_watch.h"

#include <fcntl.h>
#include <pthread.h>

#include <utility>

#include "drill/faults/fault_layer.h"
#include "io/cores.h"
#include "io/priority.h"

namespace framelock::drill {
namespace {

constexpr Duration kSleep = 1ms;
constexpr Duration kStall = 5ms;
constexpr Duration kBetweenSyncs = 100ms;
constexpr Duration kSlowSync = 50ms;

}  // namespace

StallWatch::StallWatch() {
  for (const int core : usable_cores()) {
    const pthread_t thread =
        threads_.emplace_back([this](const std::stop_token& stop) { watch_core(stop); }).native_handle();
    real_time_ &= set_urgency(Urgency::kStallWatch, thread);
    keep_to_cores({core}, thread);
  }
}

void StallWatch::watch_disk(const std::filesystem::path& folder, Sync sync) {
  const std::filesystem::path file = folder / "sync-probe";
  Descriptor probe(checked(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), file));
  std::filesystem::remove(file);
  threads_.emplace_back([this, probe = std::move(probe), sync = std::move(sync)](
                            const std::stop_token& stop) { watch_syncs(stop, probe, sync); });
  real_time_ &= set_urgency(Urgency::kStallWatch, threads_.back().native_handle());
}

void StallWatch::watch_syncs(const std::stop_token& stop, const Descriptor& probe, const Sync& sync) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kBetweenSyncs)) {
    const ShowTime slow_from = true_time() + kSlowSync;
    // A disk that fails is not slow, and excuses nothing.
    if (write(probe.get(), ".", 1) != 1 || sync(probe.get()) != 0) continue;
    const ShowTime synced = true_time();
    if (synced <= slow_from) continue;
    const std::scoped_lock lock(mutex_);
    slow_syncs_.push_back({slow_from, synced});
  }
}

void StallWatch::watch_core(const std::stop_token& stop) {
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

std::vector<Span> StallWatch::take_slow_syncs() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(slow_syncs_, {});
}

}  // namespace framelock::drill
