#pragma once

#include "schedule/ledger.h"

namespace framelock::schedule {

/// Ticks are saved one by one until they outweigh both this and the last snapshot. Then a snapshot replaces
/// them, which bounds the store, and keeps the bytes written to about twice the bytes of the ticks.
inline constexpr std::size_t kLeastLogBytes = 64 << 10;

/// A tick is saved at once after a quiet spell. In a burst, neighbouring ticks share a sync and the word of
/// it.
inline constexpr Duration kBetweenSaves = 30ms;

/// Even a quiet production saves how far it has come this often, so that two disks can vouch for each other.
/// All of a router's productions do so at the same moments, and share the sync.
inline constexpr Duration kNoteEvery = 1s;

/// A save that has taken this long shows that the disk cannot be waited for.
inline constexpr Duration kStuckAfter = 1s;

/// Decides what to save, one save at a time, and knows which ticks are on which disks.
class Archive {
 public:
  explicit Archive(const Stored& disk) : on_disk_(disk.papers), contents_(disk) {}

  /// The router has taken that place in a generation, so what was known of the disks no longer counts.
  void enter(int place);
  void add(const CommittedTick& committed);
  /// The ledger has moved on by more than the ticks that were added.
  void need_snapshot();

  /// `ledger` is null until the router has been in a generation.
  std::optional<Save> take_save(MonoTime now, const Papers& papers, const Ledger* ledger);
  void finish_save();
  void mark(int place, FrameNumber saved);
  /// Another life has that seat, perhaps on another disk.
  void forget(int place) { marks_[place] = kNoTick; }

  const Papers& on_disk() const { return on_disk_; }
  /// What the disk holds once the last save has ended.
  const Stored& contents() const { return contents_; }
  bool is_saving() const { return writing_.has_value(); }
  bool is_snapshot_due() const { return needs_snapshot_ && !writing_; }
  bool is_stuck(MonoTime now) const { return writing_ && now - writing_->began >= kStuckAfter; }
  /// Every tick before this one is on the disk of the life in that place. It is kNoTick until that has saved.
  FrameNumber saved(int place) const { return marks_[place]; }
  /// Every tick before this one has been on the disks of two lives that were seated together.
  FrameNumber saved_twice() const { return saved_twice_; }

 private:
  struct Writing {
    Papers papers;
    FrameNumber next = kNoTick;
    MonoTime began;
  };

  int self_ = 0;
  Papers on_disk_;
  Stored contents_;
  PerMember<FrameNumber> marks_{kNoTick, kNoTick, kNoTick};
  FrameNumber saved_twice_ = kNoTick;
  std::optional<Writing> writing_;
  bool has_saved_ = false;
  MonoTime next_ticks_at_ = MonoTime::min();
  MonoTime next_note_at_ = MonoTime::min();
  bool needs_snapshot_ = true;
  FrameNumber logged_ =
      kNoTick;  ///< The `next` of the ledger that the saves so far and `unsaved_` add up to.
  std::vector<Buffer> unsaved_;
  std::size_t log_bytes_ = 0;
  std::size_t snapshot_bytes_ = 0;
};

}  // namespace framelock::schedule
