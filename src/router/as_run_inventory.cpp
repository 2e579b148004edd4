#include "router/as_run_inventory.h"

#include "wire/packed.h"

namespace framelock {
namespace {

/// A busy disk drops reads.
constexpr Duration kCountAgainAfter = 1s;
constexpr Duration kSaveEvery = 2s;

/// Stands where a production's key would.
Id inventory_key() { return id_of("as-run inventory"); }

}  // namespace

AsRunInventory::AsRunInventory(Node& node, schedule::Store& store)
    : node_(node),
      store_(store),
      saved_(unpack<Weights>(store.load(inventory_key()).snapshot).value_or(Weights())) {}

void AsRunInventory::add(std::vector<AsRun> entries, std::function<void()> done) {
  std::set<ShowTime> days;
  for (const AsRun& entry : entries) days.insert(day_of(entry.time));
  store_.as_run().add(std::move(entries), [this, days = std::move(days), done = std::move(done)] {
    node_.post([this, days](MonoTime /*now*/) {
      for (const ShowTime day : days) ++changes_[day];
    });
    done();
  });
}

/// The disk chooses the day, so each that it might choose is counted afresh.
void AsRunInventory::expire_a_day(ShowTime before, Inherited inherited) {
  while (!counted_.empty() && counted_.begin()->first + 24h <= before)
    ++changes_[counted_.extract(counted_.begin()).key()];
  save();
  store_.as_run().expire_a_day(before, inherited);
}

void AsRunInventory::count(const HourSummaries& hours) {
  if (hours.empty()) return;
  std::int64_t weight = 0;
  for (const auto& [key, hour] : hours) weight += hour.weight;
  std::int64_t& most = counted_[day_of(hours.begin()->first.first)];
  most = std::max(most, weight);
}

void AsRunInventory::check(const std::function<void()>& on_loss) {
  const auto has_shrunk = [&](const auto& day) {
    const std::int64_t* weight = lookup(counted_, day.first);
    return weight == nullptr || *weight < day.second;
  };
  if (std::ranges::any_of(saved_, has_shrunk)) on_loss();
  is_checked_ = true;
}

void AsRunInventory::poll(MonoTime now) {
  if (is_checked_ && !changes_.empty() && now >= next_count_) recount(now);
  if (now < next_save_) return;
  next_save_ = now + kSaveEvery;
  save();
}

void AsRunInventory::recount(MonoTime now) {
  next_count_ = now + kCountAgainAfter;
  const auto asked = *changes_.rbegin();
  store_.as_run().summarize(asked.first + 24h, [this, asked](HourSummaries hours) {
    node_.post([this, asked, hours = std::move(hours)](MonoTime /*now*/) {
      count(hours);
      std::erase_if(changes_, [&](const auto& day) { return day == asked; });
      next_count_ = MonoTime::min();
    });
  });
}

void AsRunInventory::save() {
  if (!is_checked_ || saved_ == counted_) return;
  saved_ = counted_;
  store_.save(inventory_key(), {.snapshot = pack(saved_)}, [] {});
}

}  // namespace framelock
