#include "sim/show/disk.h"

#include "as_run/refiling.h"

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
  for (const std::string& name : contents.records.names(kOriginalsRecords))
    contents.records.put(name, std::nullopt);
}

void Disk::add(std::vector<AsRun> entries, std::function<void()> done) {
  if (!holds_up_log) enqueue({Id{}, std::move(entries), std::move(done)});
}

std::shared_ptr<const DiskHoldings> Disk::holdings() const {
  if (holdings_ && holdings_->losses == losses_ && published_ == contents.log.holdings()) return holdings_;
  published_ = contents.log.holdings();
  DiskHoldings held{published_, losses_};
  for (auto& [volume, rows] : held.holdings.volumes)
    rows.is_inherited = contents.inherited_days.contains(day_of(rows.rows.front().first_time));
  return holdings_ = std::make_shared<const DiskHoldings>(std::move(held));
}

void Disk::read(AsRunQuery query, std::function<void(AsRunPage)> done) {
  if (!holds_up_reads) done(contents.log.read(query));
}

void Disk::read_range(RowRange range, std::function<void(std::vector<AsRun>)> done) {
  if (!holds_up_reads) done(contents.log.read_range(range));
}

std::vector<AsRun> Disk::remove(const std::function<bool(const AsRun&)>& is_to_go) {
  std::vector<AsRun> gone;
  for (const auto& [key, row] : contents.log.rows()) {
    if (is_to_go(row)) gone.push_back(row);
  }
  for (const AsRun& row : gone) contents.log.erase(row);
  losses_ += gone.empty() ? 0 : 1;
  return gone;
}

void Disk::refile(VolumeId volume, WindBack wind_back, VolumeId previous) {
  if (holds_up_log || full > 0) return;
  std::vector<AsRun> rows =
      remove([&](const AsRun& row) { return row.volume == volume && row.is_ahead_of(wind_back); });
  refile_rows(rows, wind_back, previous, std::bind_front(&MemoryLog::read_range, &contents.log));
  for (AsRun& row : rows) contents.log.add(std::move(row));
}

void Disk::mark_inherited(ShowTime day) {
  contents.inherited_days.insert(day);
  holdings_.reset();
}

void Disk::expire_a_day(ShowTime before, Inherited inherited, std::set<ShowTime> spared,
                        std::function<void(Holdings)> done) {
  const auto oldest = std::ranges::find_if(contents.log.rows(), [&](const auto& row) {
    const ShowTime day = day_of(row.second.time);
    return !spared.contains(day) &&
           (inherited == Inherited::kExpires || !contents.inherited_days.contains(day));
  });
  if (oldest == contents.log.rows().end()) return;
  const ShowTime day = day_of(oldest->second.time);
  if (day + 24h > before) return;
  Holdings gone;
  for (const AsRun& row : remove([&](const AsRun& row) { return day_of(row.time) == day; })) gone.add(row);
  contents.inherited_days.erase(day);
  done(std::move(gone));
}

void Disk::lose_day(ShowTime day) {
  remove([&](const AsRun& row) { return day_of(row.time) == day; });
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
  for (const AsRun& cut : std::get<std::vector<AsRun>>(waiting.what)) contents.log.add(cut);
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
