#include "as_run/leftovers.h"

#include "as_run/message.h"
#include "as_run/wholeness.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr const char* kRecord = "as-run/leftovers";

std::vector<AsRun> unnumbered(std::vector<AsRun> cuts, const VolumeHead& head, ShowTime end) {
  std::erase_if(cuts, [&](const AsRun& cut) {
    return cut.time < head.until || cut.time <= head.last_row || cut.time >= end || !is_well_formed(cut);
  });
  const Buffer bytes = encode(cuts);
  const VolumeId volume{XXH64(bytes.data(), bytes.size(), 0)};
  for (RowNumber number = 0; AsRun & cut : cuts) {
    cut.volume = volume;
    cut.number = ++number;
  }
  return cuts;
}

}  // namespace

Leftovers::Leftovers(Records& records)
    : records_(records),
      stopped_(decode<ByVolume>(records.get(kRecord).value_or(Buffer())).value_or(ByVolume())),
      has_record_(!stopped_.empty()) {}

void Leftovers::note(const Production& production, const schedule::Ledger& ledger, const Wording& wording,
                     bool saw_the_end) {
  const ScheduleState& state = ledger.state;
  VolumeHead head = state.log.volumes.back();
  Stopped stopped{state.commands};
  for (NumberedRow& row : count_rows(state, head, kForever)) {
    if (row.cause == RowCause::kRestart || row.cause == RowCause::kShowFile) continue;
    row.is_off_air = row.frame >= ledger.next && state.outputs.at(row.output).cuts.at(row.frame).is_booking();
    stopped.cuts.emplace_back(wording.word(production, row)).is_guess |= row.is_off_air && !saw_the_end;
  }
  if (!stopped.cuts.empty()) stopped_[head.id] = std::move(stopped);
}

void Leftovers::drop(VolumeId volume) {
  if (const auto dropped = stopped_.extract(volume); dropped && dropped.mapped().is_kept) save();
}

void Leftovers::keep(const std::string& production) {
  for (auto& [volume, stopped] : stopped_) {
    if (stopped.is_kept || stopped.cuts.empty() || stopped.cuts.front().production.name != production)
      continue;
    stopped.is_kept = true;
    save();
  }
}

void Leftovers::save() {
  ByVolume kept;
  std::ranges::copy_if(stopped_, std::inserter(kept, kept.end()),
                       [](const auto& each) { return each.second.is_kept; });
  if (std::exchange(has_record_, !kept.empty()) || has_record_)
    records_.put(kRecord, has_record_ ? std::optional(encode(kept)) : std::nullopt, {});
}

std::vector<AsRun> Leftovers::take_due(const Volumes& volumes, ShowTime now) {
  std::vector<AsRun> due;
  std::erase_if(stopped_, [&](const auto& each) {
    const Volume* volume = lookup(volumes, each.first);
    const auto continues_it = [&](const auto& later) { return later.second.head.previous == each.first; };
    if (volume == nullptr || std::ranges::any_of(volumes, continues_it)) return true;
    if (!volume->has_ended) return false;
    // A schedule that lags may have a booking that was cancelled.
    if (each.second.commands < volume->commands) return true;
    const ShowTime end = std::min({now, latest_end(volumes, *volume), volume->removed_at.value_or(now)});
    std::ranges::move(unnumbered(each.second.cuts, volume->head, end), std::back_inserter(due));
    return true;
  });
  return due;
}

}  // namespace framelock
