#include "router/production/log.h"

#include <fmt/core.h>

#include <algorithm>

#include "wire/codec.h"

namespace framelock {
namespace {

/// What a power cut loses is still in the state's history, and is logged again from there.
constexpr Duration kSaveEvery = 2s;

}  // namespace

AsRunLog::AsRunLog(Id production, schedule::Store& store, Port& control)
    : production_(production), saver_(store, control) {
  std::map<std::uint64_t, schedule::Stored> volumes;
  for (const std::uint64_t place : {0, 1}) {
    schedule::Stored stored = store.load(volume_key(place));
    if (const auto number = decode<std::uint64_t>(stored.snapshot)) volumes[*number] = std::move(stored);
  }
  for (const auto& [number, stored] : volumes) {
    volume_ = number;
    in_volume_ = 0;
    for (const Buffer& chunk : stored.ticks) {
      for (AsRun& entry : decode<std::vector<AsRun>>(chunk).value_or(std::vector<AsRun>())) {
        logged_ = entry.frame;
        add(std::move(entry));
        ++in_volume_;
      }
    }
  }
}

Id AsRunLog::volume_key(std::uint64_t volume) const {
  return id_of(fmt::format("as-run {} {}", static_cast<std::uint32_t>(production_), volume % 2));
}

void AsRunLog::add(AsRun entry) {
  if (entries_.size() == kMaxAsRunEntries) entries_.pop_front();
  entries_.push_back(std::move(entry));
}

void AsRunLog::follow(MonoTime now, const ScheduleState& state, FrameNumber sealed) {
  if (sealed > logged_) {
    std::vector<AsRun> fresh;
    for (const auto& [id, output] : state.outputs) {
      for (auto cut = output.cuts.upper_bound(logged_); cut != output.cuts.end() && cut->first <= sealed;
           ++cut) {
        fresh.push_back({cut->first, id, cut->second});
      }
    }
    std::ranges::sort(fresh, std::less(), &AsRun::place);
    for (AsRun& entry : fresh) add(std::move(entry));
    unsaved_ = std::min(unsaved_ + fresh.size(), entries_.size());
    logged_ = sealed;
  }
  if (unsaved_ > 0 && now >= next_save_ && !saver_.busy()) {
    next_save_ = now + kSaveEvery;
    save();
  }
}

void AsRunLog::save() {
  if (in_volume_ >= kMaxAsRunEntries) {
    ++volume_;
    in_volume_ = 0;
  }
  schedule::Save save;
  if (in_volume_ == 0) save.snapshot = encode(volume_);
  save.ticks = {encode(std::vector(entries_.end() - static_cast<std::ptrdiff_t>(unsaved_), entries_.end()))};
  in_volume_ += std::exchange(unsaved_, 0);
  saver_.start(volume_key(volume_), std::move(save));
}

AsRunPage AsRunLog::page(const AsRunQuery& query) const {
  const auto end = std::ranges::lower_bound(entries_, query.before, std::less(), &AsRun::place);
  const auto count = std::min<std::ptrdiff_t>({end - entries_.begin(), query.most, kMaxAsRunPage});
  return {query, {std::reverse_iterator(end), std::reverse_iterator(end - count)}};
}

}  // namespace framelock
