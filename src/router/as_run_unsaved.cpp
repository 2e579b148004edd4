#include "router/as_run_unsaved.h"

namespace framelock {
namespace {

constexpr Duration kSaveEvery = 2s;
/// A full disk must not fill the memory too. What is dropped comes back from the other routers.
constexpr std::size_t kMaxRows = 50'000;
/// One step of the schedules' file, which is half the room that the log leaves to it.
constexpr std::size_t kMaxParkedBytes = 8 << 20;
/// What that file adds to a record.
constexpr std::size_t kRecordOverheadBytes = 64;

/// Stands where a production's key would.
Id parking_key() { return id_of("unsaved as-run rows"); }

}  // namespace

UnsavedRows::UnsavedRows(Node& node, schedule::Store& store, AsRunInventory& inventory)
    : node_(node), store_(store), inventory_(inventory) {
  for (AsRun& row : unpack_rows(store_.load(parking_key()))) hold(std::move(row));
  if (!rows_.empty()) park_afresh();
}

bool UnsavedRows::add(AsRun row) {
  if (rows_.size() >= kMaxRows && !rows_.contains(row.place())) return false;
  unparked_.insert(row.place());
  hold(std::move(row));
  return true;
}

bool UnsavedRows::can_park() const { return parked_bytes_ < kMaxParkedBytes; }

void UnsavedRows::hold(AsRun row) {
  const AsRunPlace place = row.place();
  const AsRun* held = lookup(rows_, place);
  if (held != nullptr && !row.outranks(*held)) return;
  release(place);
  hours_[hour_key(row)].count(row);
  rows_[place] = std::move(row);
}

void UnsavedRows::release(const AsRunPlace& place) {
  const auto held = rows_.extract(place);
  if (held.empty()) return;
  const auto hour = hours_.find(hour_key(held.mapped()));
  hour->second.count(held.mapped(), -1);
  if (hour->second.weight == 0) hours_.erase(hour);
}

HourSummaries UnsavedRows::summarize(ShowTime until) const {
  auto later = rows_.lower_bound({until, Id{}});
  if (later == rows_.begin()) return {};
  const ShowTime last = std::prev(later)->second.time;
  const ShowTime end = hour_of(last) + 1h;
  HourSummaries hours(hours_.lower_bound({day_of(last), ""}), hours_.lower_bound({end, ""}));
  for (; later != rows_.end() && later->second.time < end; ++later)
    hours[hour_key(later->second)].count(later->second, -1);
  std::erase_if(hours, [](const auto& hour) { return hour.second.weight == 0; });
  return hours;
}

void UnsavedRows::poll(MonoTime now) {
  // Spent rows go with the next that is parked, if there is one soon, so as to need no sync of their own.
  if (has_spent_rows_ && !is_replacing_ && rows_.size() <= kMaxAsRunPage &&
      (!unparked_.empty() || now >= next_save_))
    park_afresh();
  if (!unparked_.empty()) park();
  if (!is_saving_) save(now);
}

/// In batches that the control thread can copy in a millisecond or two.
void UnsavedRows::save(MonoTime now) {
  if (rows_.empty() || (now < next_save_ && rows_.size() < kMaxAsRunPage)) return;
  AsRunPage oldest = read({.newest_first = false});
  if (!oldest.reached) next_save_ = now + kSaveEvery;
  std::vector<AsRunPlace> places;
  std::ranges::transform(oldest.entries, std::back_inserter(places), &AsRun::place);
  is_saving_ = true;
  inventory_.add(std::move(oldest.entries), [this, places = std::move(places)] {
    node_.post([this, places](MonoTime /*now*/) {
      for (const AsRunPlace& place : places) {
        release(place);
        unparked_.erase(place);
      }
      is_saving_ = false;
      has_spent_rows_ = true;
    });
  });
}

void UnsavedRows::park() {
  std::vector<const AsRun*> rows;
  for (const AsRunPlace& place : std::exchange(unparked_, {})) rows.push_back(&rows_.at(place));
  // A record that does not fit would fail the schedules' saves with it.
  if (!can_park()) {
    for (const AsRun* row : rows) widen(in_memory_only_, row->production.name, {row->time, row->time});
    return;
  }
  Buffer record = packer_.pack(rows);
  const bool is_first =
      std::exchange(parked_bytes_, parked_bytes_ + record.size() + kRecordOverheadBytes) == 0;
  store_.save(
      parking_key(),
      is_first ? schedule::Save{.snapshot = std::move(record)} : schedule::Save{.ticks = {std::move(record)}},
      [] {});
}

void UnsavedRows::park_afresh() {
  std::vector<const AsRun*> rows;
  rows.reserve(rows_.size());
  for (const auto& [place, row] : rows_) rows.push_back(&row);
  unparked_.clear();
  in_memory_only_.clear();
  packer_ = {};
  Buffer record = packer_.pack(rows);
  parked_bytes_ = record.size() + kRecordOverheadBytes;
  has_spent_rows_ = false;
  // One at a time, so that a disk which is stuck is never owed more than the limit.
  is_replacing_ = true;
  store_.save(parking_key(), {.snapshot = std::move(record)},
              [this] { node_.post([this](MonoTime /*now*/) { is_replacing_ = false; }); });
}

}  // namespace framelock
