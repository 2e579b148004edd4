#include "as_run/volume_list.h"

#include "as_run/message.h"
#include "wire/codec.h"

namespace framelock {
namespace {

/// A new volume, or its end, is saved at once. Its count is in the schedule too, and matters only while the
/// production is off air.
constexpr Duration kSaveRowsEvery = 2s;
constexpr Duration kSaveTimeEvery = 1min;
constexpr std::string_view kPrefix = "as-run/volumes/";

struct Record {
  Volumes volumes;
};

struct TakenPart {
  std::set<VolumeId> volumes;
};

/// A copy of the store would not know how far those volumes went on.
std::string taken_part_prefix() { return std::string(kOriginalsRecords) + "as-run/taken-part/"; }

void put(Records& records, const std::string& name, const auto& record) {
  records.put(name, record.volumes.empty() ? std::nullopt : std::optional(encode(record)), {});
}

Volume volume_of(VolumeId id, const HeldRows& held) {
  return {.head = {.id = id, .rows = held.rows.back().last, .last_row = held.rows.back().last_time},
          .production = held.production.name,
          .routers = held.production.routers,
          .is_inherited = held.is_inherited};
}

}  // namespace

VolumeList::VolumeList(Records& records) : records_(records) {
  for (const std::string& name : records_.names(kPrefix)) {
    Record record = decode<Record>(*records_.get(name)).value_or(Record());
    if (!is_well_formed(record.volumes)) continue;
    volumes_.merge(record.volumes);
  }
  for (const auto& [id, volume] : volumes_) by_production_[volume.production].insert(id);
  for (const std::string& name : records_.names(taken_part_prefix()))
    taken_part_.merge(decode<TakenPart>(*records_.get(name)).value_or(TakenPart()).volumes);
}

std::vector<const Volume*> VolumeList::of(const std::string& production) const {
  std::vector<const Volume*> its;
  if (const std::set<VolumeId>* ids = lookup(by_production_, production)) {
    for (const VolumeId id : *ids) its.push_back(&volumes_.at(id));
  }
  return its;
}

void VolumeList::unlist(const std::string& production, VolumeId id) {
  std::set<VolumeId>& ids = by_production_[production];
  ids.erase(id);
  if (ids.empty()) by_production_.erase(production);
}

void VolumeList::learn(const Volume& volume) {
  const auto [entry, is_new] = volumes_.try_emplace(volume.head.id);
  Volume& known = entry->second;
  Volume before = known;
  known.merge(volume);
  if (is_new || known.production != before.production) {
    unlist(before.production, entry->first);
    by_production_[known.production].insert(entry->first);
  }
  if (known == before) return;
  unsaved_.insert(known.production);
  const bool has_rows = before.head.rows != known.head.rows;
  before.head.rows = known.head.rows;
  before.head.last_row = known.head.last_row;
  before.head.until = known.head.until;
  before.commands = known.commands;
  patience_ = std::min(patience_, known != before ? 0ns : has_rows ? kSaveRowsEvery : kSaveTimeEvery);
}

void VolumeList::learn(const Holdings& holdings) {
  for (const auto& [id, held] : holdings.volumes) {
    if (!held.rows.empty()) learn(volume_of(id, held));
  }
}

void VolumeList::learn_commands(VolumeId id, std::uint64_t commands) {
  if (volumes_.contains(id)) learn(Volume{.head = {.id = id}, .commands = commands});
}

void VolumeList::take_part(const Volume& volume) {
  learn(volume);
  if (!taken_part_.insert(volume.head.id).second) return;
  unsaved_.insert(volume.production);
  patience_ = 0ns;
}

void VolumeList::expire(const Holdings& gone, Duration life) {
  for (const auto& [id, held] : gone.volumes) {
    Volume volume = volume_of(id, held);
    volume.note_expiry(day_of(volume.head.last_row) + 24h + life, volume.head.rows);
    learn(volume);
  }
}

void VolumeList::forget_old(const Show& show, ShowTime now, const Holdings& holdings) {
  // The one before a volume that stays shows that nothing came between them.
  std::set<VolumeId> staying;
  for (const auto& [id, volume] : volumes_) {
    if (volume.last_heard_of() < kept_from(show, volume, now) && !holdings.volumes.contains(id)) continue;
    staying.insert(id);
    if (volume.head.previous != kUnknownVolume) {
      staying.insert(volume.head.previous);
      continue;
    }
    for (const Volume* earlier : of(volume.production)) {
      if (volume.may_follow(*earlier)) staying.insert(earlier->head.id);
    }
  }
  std::erase_if(volumes_, [&](const auto& each) {
    if (staying.contains(each.first)) return false;
    unsaved_.insert(each.second.production);
    taken_part_.erase(each.first);
    unlist(each.second.production, each.first);
    return true;
  });
  patience_ = 0ns;
}

Volumes VolumeList::select(const std::function<bool(const std::string&)>& is_wanted) const {
  Volumes selected;
  std::map<std::string, bool> wanted;
  std::map<std::pair<std::string, VolumeId>, const Volume*> newest;
  const auto age = [](const Volume& volume) {
    return std::tuple(!volume.head.wind_back, volume.head.started, volume.last_heard_of());
  };
  for (const auto& [id, volume] : volumes_) {
    const auto [is_in_full, is_new] = wanted.try_emplace(volume.production);
    if (is_new) is_in_full->second = is_wanted(volume.production);
    if (is_in_full->second) {
      selected[id] = volume;
    } else if (const Volume*& last = newest[{volume.production, volume.head.root}];
               last == nullptr || age(volume) > age(*last)) {
      last = &volume;
    }
  }
  for (const auto& [root, volume] : newest) selected[volume->head.id] = *volume;
  return selected;
}

void VolumeList::poll(MonoTime now) {
  if (unsaved_.empty() || now - saved_at_ < patience_) return;
  saved_at_ = now;
  save();
}

void VolumeList::save() {
  for (const std::string& production : std::exchange(unsaved_, {})) {
    Record record;
    TakenPart taken;
    for (const Volume* volume : of(production)) {
      const VolumeId id = volume->head.id;
      record.volumes[id] = *volume;
      if (took_part(id)) taken.volumes.insert(id);
    }
    put(records_, std::string(kPrefix) + production, record);
    put(records_, taken_part_prefix() + production, taken);
  }
  patience_ = Duration::max();
}

}  // namespace framelock
