#include "sim/show/disk.h"

namespace framelock::sim {
namespace {

constexpr double kLongestSyncMs = 8;
constexpr Duration kRetryWhenFull = 100ms;

}  // namespace

schedule::Stored Disk::load(Id production) {
  for (Waiting& waiting : waiting_) {
    waiting.abandoned |=
        waiting.production == production && std::holds_alternative<schedule::Save>(waiting.what);
  }
  return contents.schedules[production];
}

void Disk::save(Id production, schedule::Save save, std::function<void()> done) {
  enqueue({production, std::move(save), std::move(done)});
}

void Disk::log(Id production, std::vector<AsRun> cuts, std::function<void()> done) {
  enqueue({production, std::move(cuts), std::move(done)});
}

void Disk::read_log(Id production, const AsRunQuery& query, std::function<void(std::vector<AsRun>)> done) {
  const auto& log = contents.logs[production];
  std::vector<AsRun> entries;
  for (auto at = log.lower_bound(query.before); at != log.begin() && entries.size() < query.most;) {
    entries.push_back((--at)->second);
  }
  done(std::move(entries));
}

void Disk::enqueue(Waiting waiting) {
  waiting_.push_back(std::move(waiting));
  if (syncing_ == 0) begin_sync();
}

void Disk::write(const Waiting& waiting) {
  if (const auto* save = std::get_if<schedule::Save>(&waiting.what))
    return contents.schedules[waiting.production].add(*save);
  auto& log = contents.logs[waiting.production];
  for (const AsRun& cut : std::get<std::vector<AsRun>>(waiting.what)) log.try_emplace(cut.place(), cut);
  while (log.size() > kMaxAsRunEntries) log.erase(log.begin());
}

void Disk::crash() {
  if (full == 0 && chance_.happens(0.5)) {
    for (std::size_t index = 0; index < syncing_; ++index) write(waiting_[index]);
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
    write(saved);
    saved.done();
  }
  if (!waiting_.empty()) begin_sync();
}

}  // namespace framelock::sim
