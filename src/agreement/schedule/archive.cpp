#include "schedule/archive.h"

#include "time/invariant.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

/// The rest can wait for the next note.
auto urgent_part(const Papers& papers) {
  return std::tie(papers.ticket, papers.number, papers.era, papers.drawn, papers.is_backup);
}

}  // namespace

void Archive::enter(int place) {
  self_ = place;
  marks_.fill(kNoTick);
  saved_twice_ = kNoTick;
  if (writing_) writing_->next = kNoTick;
  need_snapshot();
}

void Archive::add(const CommittedTick& committed) {
  if (needs_snapshot_) return;
  logged_ = committed.tick + 1;
  log_bytes_ += unsaved_.emplace_back(encode(committed)).size();
  if (log_bytes_ > std::max(kLeastLogBytes, snapshot_bytes_)) need_snapshot();
}

void Archive::need_snapshot() {
  needs_snapshot_ = true;
  unsaved_.clear();
  log_bytes_ = 0;
}

std::optional<Save> Archive::take_save(MonoTime now, const Papers& papers, const Ledger* ledger) {
  if (writing_) return std::nullopt;
  const bool has_ticks = !unsaved_.empty() && now >= next_ticks_at_;
  const bool is_urgent = !std::exchange(has_saved_, true) || urgent_part(papers) != urgent_part(on_disk_) ||
                         (ledger != nullptr && (needs_snapshot_ || has_ticks));
  const bool has_run_on = ledger != nullptr && ledger->next > logged_;
  const bool is_note_due = now >= next_note_at_ && (papers != on_disk_ || has_run_on);
  if (!is_urgent && !is_note_due) return std::nullopt;
  if (is_urgent) next_ticks_at_ = now + kBetweenSaves;
  if (is_note_due) next_note_at_ = now - now.time_since_epoch() % kNoteEvery + kNoteEvery;
  if (has_run_on) add({.tick = ledger->next - 1});

  writing_ = {papers, ledger != nullptr ? ledger->next : kNoTick, now};
  Save save{.papers = papers, .ticks = std::exchange(unsaved_, {})};
  if (ledger != nullptr && std::exchange(needs_snapshot_, false)) {
    invariant(is_well_formed(ledger->state), "a snapshot that is saved can be read back");
    snapshot_bytes_ = save.snapshot.emplace(encode(*ledger)).size();
    logged_ = ledger->next;
  }
  contents_.add(save);
  return save;
}

void Archive::finish_save() {
  if (!writing_) return;
  on_disk_ = writing_->papers;
  mark(self_, writing_->next);
  writing_.reset();
}

void Archive::mark(int place, FrameNumber saved) {
  marks_[place] = std::max(marks_[place], saved);
  PerMember<FrameNumber> marks = marks_;
  std::ranges::sort(marks);
  saved_twice_ = std::max(saved_twice_, marks[1]);
}

}  // namespace framelock::schedule
