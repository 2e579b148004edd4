#include "schedule/archive.h"

#include "time/invariant.h"
#include "wire/codec.h"

namespace framelock::schedule {

void Archive::reset() {
  marks_.fill(kNoTick);
  is_vouched_for_ = false;
  if (writing_) writing_->next = kNoTick;
  need_snapshot();
}

void Archive::add(const CommittedTick& committed) {
  if (needs_snapshot_) return;
  log_bytes_ += unsaved_.emplace_back(encode(committed)).size();
  if (log_bytes_ > std::max(kLeastLogBytes, snapshot_bytes_)) need_snapshot();
}

void Archive::need_snapshot() {
  needs_snapshot_ = true;
  unsaved_.clear();
  log_bytes_ = 0;
}

std::optional<Save> Archive::take_save(MonoTime now, const Roster& roster, const Ledger* ledger) {
  const bool has_ticks = !unsaved_.empty() && now >= next_ticks_at_;
  const bool ledger_changed = ledger != nullptr && (needs_snapshot_ || has_ticks);
  if (writing_ || (roster == roster_on_disk_ && !ledger_changed)) return std::nullopt;
  next_ticks_at_ = now + kBetweenSaves;
  writing_ = {roster, ledger != nullptr ? ledger->next : kNoTick};
  if (ledger != nullptr) custody_ = Custody::kKept;
  Save save{.roster = roster, .ticks = std::exchange(unsaved_, {}), .custody = custody_};
  if (ledger != nullptr && std::exchange(needs_snapshot_, false)) {
    invariant(is_well_formed(ledger->state), "a snapshot that is saved can be read back");
    snapshot_bytes_ = save.snapshot.emplace(encode(*ledger)).size();
  }
  return save;
}

void Archive::finish_save() {
  if (!writing_) return;
  roster_on_disk_ = writing_->roster;
  mark(self_, writing_->next);
  writing_.reset();
}

FrameNumber Archive::saved_twice() const {
  PerMember<FrameNumber> marks = marks_;
  std::ranges::sort(marks);
  return marks[1];
}

}  // namespace framelock::schedule
