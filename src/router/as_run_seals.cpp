#include "router/as_run_seals.h"

#include "schedule/machine.h"
#include "show/show.h"
#include "wire/packed.h"

namespace framelock {
namespace {

/// After a power cut, the schedule's history still has the cuts since the last save.
constexpr Duration kSaveEvery = 2s;
static_assert(kSaveEvery < kHistory);

/// Stands where a production's key would.
Id seals_key() { return id_of("as-run seals"); }

struct Record {
  Id router{};
  std::map<std::string, AsRunSeal> seals;
};

}  // namespace

AsRunSeals::AsRunSeals(Id self, schedule::Store& store) : self_(self), store_(store) {
  const Record record = unpack<Record>(store.load(seals_key()).snapshot).value_or(Record());
  if (record.router != Id{}) former_owner_ = record.router;
  has_news_ = record.router != self;
  for (const auto& [production, seal] : record.seals) held_[production] = {seal, seal.last_cut == ShowTime()};
}

std::map<std::string, AsRunSeal> AsRunSeals::claims() const {
  std::map<std::string, AsRunSeal> seals;
  for (const auto& [production, held] : held_) {
    if (held.is_found && is_log_checked_) seals[production] = held.seal;
  }
  return seals;
}

void AsRunSeals::begin(const std::string& production) {
  has_news_ |= held_.try_emplace(production, Held{{.closed_under = schedule::Roster()}}).second;
}

/// It is saved at once, so that no disk has both a closed seal and a later tick.
void AsRunSeals::open(const std::string& production) {
  Held* held = lookup(held_, production);
  if (held != nullptr && std::exchange(held->seal.closed_under, std::nullopt)) save();
}

void AsRunSeals::follow(const std::string& production, const AsRunProgress& progress, bool is_kept,
                        bool is_whole) {
  Held* held = lookup(held_, production);
  // A schedule whose last cut has gone back is not the one that the seal was made from.
  const bool joins_up = held != nullptr && held->is_found && progress.remembers_from <= held->seal.until &&
                        progress.last_cut >= held->seal.last_cut;
  if (is_kept && (is_whole || joins_up)) {
    has_news_ |= held == nullptr || !held->is_current || held->seal.last_cut != progress.last_cut;
    held_[production] = {{progress.until, progress.last_cut}, true, true};
  } else if (held != nullptr) {
    // Time that has been wound back will have new cuts.
    has_news_ |= progress.until < held->seal.until;
    held->seal.until = std::min(held->seal.until, progress.until);
    held->is_current = false;
  }
}

void AsRunSeals::close(const std::string& production) {
  Held* held = lookup(held_, production);
  if (held == nullptr || !std::exchange(held->is_current, false)) return;
  held->seal.closed_under = store_.load(id_of(production)).roster;
  save();
}

std::vector<AsRunQuery> AsRunSeals::searches() const {
  std::vector<AsRunQuery> searches;
  for (const auto& [production, held] : held_) {
    const ShowTime cut = held.seal.last_cut;
    if (!held.is_found) searches.push_back({.search = {cut, cut + 1ns, {production}}, .most = 1});
  }
  return searches;
}

void AsRunSeals::find(const std::vector<AsRun>& rows) {
  for (const AsRun& row : rows) {
    if (Held* held = lookup(held_, row.production.name)) held->is_found |= held->seal.last_cut == row.time;
  }
}

void AsRunSeals::clear() {
  held_.clear();
  save();
}

void AsRunSeals::keep_only(const std::set<std::string>& productions) {
  has_news_ |= std::erase_if(held_, [&](const auto& held) { return !productions.contains(held.first); }) > 0;
}

void AsRunSeals::poll(MonoTime now) {
  if (!has_news_ || now < next_save_) return;
  next_save_ = now + kSaveEvery;
  save();
}

void AsRunSeals::save() {
  has_news_ = false;
  Record record{self_};
  for (const auto& [production, held] : held_) record.seals[production] = held.seal;
  store_.save(seals_key(), {.snapshot = pack(record)}, [] {});
}

}  // namespace framelock
