#include "sim/show/disk.h"

namespace framelock::sim {
namespace {

constexpr double kLongestSyncMs = 8;
constexpr Duration kRetryWhenFull = 100ms;

}  // namespace

schedule::Stored Disk::load(Id production) {
  for (Waiting& waiting : waiting_) waiting.abandoned |= waiting.production == production;
  return contents[production];
}

void Disk::save(Id production, schedule::Save save, std::function<void()> done) {
  waiting_.push_back({production, std::move(save), std::move(done)});
  if (syncing_ == 0) begin_sync();
}

void Disk::crash() {
  if (full == 0 && chance_.happens(0.5)) {
    for (std::size_t index = 0; index < syncing_; ++index)
      contents[waiting_[index].production].add(waiting_[index].save);
  }
  waiting_.clear();
  syncing_ = 0;
  ++crashes_;
}

void Disk::begin_sync() {
  syncing_ = waiting_.size();
  const Duration takes = full > 0 ? kRetryWhenFull : slower + from_ms(kLongestSyncMs * chance_.share());
  world_.after(takes, [this, crashes = crashes_] {
    if (crashes == crashes_) end_sync();
  });
}

void Disk::end_sync() {
  for (; full == 0 && syncing_ > 0; --syncing_, waiting_.pop_front()) {
    const Waiting& saved = waiting_.front();
    if (saved.abandoned) continue;
    contents[saved.production].add(saved.save);
    saved.done();
  }
  if (!waiting_.empty()) begin_sync();
}

}  // namespace framelock::sim
