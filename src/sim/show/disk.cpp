#include "sim/show/disk.h"

namespace framelock::sim {
namespace {

constexpr double kLongestSyncMs = 8;
constexpr Duration kRetryWhenFull = 100ms;

}  // namespace

schedule::Stored Disk::load(Id production) {
  schedule::Stored stored = contents.schedules[production];
  for (const Waiting& waiting : waiting_) {
    const auto* save = std::get_if<schedule::Save>(&waiting.what);
    if (save != nullptr && waiting.production == production) stored.add(*save);
  }
  return stored;
}

void Disk::save(Id production, schedule::Save save, std::function<void()> done) {
  if (!holds_up_schedules) enqueue({production, std::move(save), std::move(done)});
}

void Disk::put(std::string name, std::optional<Buffer> value, std::function<void()> done) {
  if (!holds_up_schedules) enqueue({Id{}, RecordSave{std::move(name), std::move(value)}, std::move(done)});
}

RecordTable Disk::with_waiting() const {
  RecordTable records = contents.records;
  for (const Waiting& waiting : waiting_) {
    if (const auto* save = std::get_if<RecordSave>(&waiting.what)) records.put(save->name, save->value);
  }
  return records;
}

void Disk::mark_as_copy() {
  for (auto& [production, stored] : contents.schedules) stored.is_copy = stored != schedule::Stored{};
}

void Disk::add(std::vector<AsRun> entries, std::function<void()> done) {
  if (!holds_up_log) enqueue({Id{}, std::move(entries), std::move(done)});
}

void Disk::read(AsRunQuery query, std::function<void(AsRunPage)> done) {
  if (!holds_up_reads) done(read_page(contents.log, query));
}

void Disk::summarize(ShowTime until, std::function<void(HourSummaries)> done) {
  if (holds_up_reads) return;
  HourSummaries hours;
  for (auto at = contents.log.lower_bound({until, Id{}}); at != contents.log.begin();) {
    const AsRun& entry = (--at)->second;
    if (!hours.empty() && entry.time < day_of(hours.begin()->first.first)) break;
    hours[hour_key(entry)].count(entry);
  }
  for (auto& [key, hour] : hours) hour.is_inherited = contents.inherited_days.contains(day_of(key.first));
  done(std::move(hours));
}

void Disk::expire_a_day(ShowTime before, Inherited inherited) {
  const auto oldest = std::ranges::find_if(contents.log, [&](const auto& row) {
    return inherited == Inherited::kExpires || !contents.inherited_days.contains(day_of(row.second.time));
  });
  if (oldest == contents.log.end()) return;
  const ShowTime day = day_of(oldest->second.time);
  if (day + 24h > before) return;
  contents.log.erase(oldest, contents.log.lower_bound({day + 24h, Id{}}));
  contents.inherited_days.erase(day);
}

void Disk::lose_day(ShowTime day) {
  contents.log.erase(contents.log.lower_bound({day, Id{}}), contents.log.lower_bound({day + 24h, Id{}}));
  ++days_lost_;
}

void Disk::enqueue(Waiting waiting) {
  waiting_.push_back(std::move(waiting));
  if (syncing_ == 0) begin_sync();
}

void Disk::write(const Waiting& waiting) {
  if (const auto* save = std::get_if<schedule::Save>(&waiting.what))
    return contents.schedules[waiting.production].add(*save);
  if (const auto* save = std::get_if<RecordSave>(&waiting.what))
    return contents.records.put(save->name, save->value);
  for (const AsRun& cut : std::get<std::vector<AsRun>>(waiting.what)) add_entry(contents.log, cut);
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
    write(saved);
    if (saved.done) saved.done();
  }
  if (!waiting_.empty()) begin_sync();
}

}  // namespace framelock::sim
