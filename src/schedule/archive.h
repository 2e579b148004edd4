#pragma once

#include "schedule/ledger.h"

namespace framelock::schedule {

/// Ticks are saved one by one until they outweigh both this and the last snapshot. Then a snapshot replaces
/// them, which bounds the store, and keeps the bytes written to about twice the bytes of the ticks.
inline constexpr std::size_t kLeastLogBytes = 64 << 10;

/// A tick is saved at once after a quiet spell. In a burst, neighbouring ticks share a sync and the word of
/// it.
inline constexpr Duration kBetweenSaves = 30ms;

/// Decides what to save, one save at a time, and knows which ticks are on which disks.
class Archive {
 public:
  Archive(int self, const Roster& on_disk, Custody custody = Custody::kKept)
      : self_(self), roster_on_disk_(on_disk), custody_(custody) {}

  /// The router has entered or left a generation, so what was known of the disks no longer counts.
  void reset();
  void add(const CommittedTick& committed);
  /// The ledger has moved on by more than the ticks that were added.
  void need_snapshot();

  /// `ledger` is null while the router is starting.
  std::optional<Save> take_save(MonoTime now, const Roster& roster, const Ledger* ledger);
  void finish_save();
  void mark(int member, FrameNumber saved) { marks_[member] = std::max(marks_[member], saved); }

  const Roster& roster_on_disk() const { return roster_on_disk_; }
  /// It stays with the disk until a ledger of a generation that the router has joined is saved.
  Custody custody() const { return custody_; }
  /// Every tick before this one is on this router's disk.
  FrameNumber saved() const { return marks_[self_]; }
  /// Every tick before this one is on two disks.
  FrameNumber saved_twice() const;
  /// Whether all three disks have held this generation.
  bool saved_by_all() const {
    return std::ranges::min(marks_) != kNoTick || (is_vouched_for_ && saved() != kNoTick);
  }
  /// A peer votes, so it knows that they have, though one of them may have saved nothing since.
  void vouch() { is_vouched_for_ = true; }

 private:
  struct Writing {
    Roster roster;
    FrameNumber next = kNoTick;
  };

  int self_;
  Roster roster_on_disk_;
  Custody custody_;
  PerMember<FrameNumber> marks_{kNoTick, kNoTick, kNoTick};
  std::optional<Writing> writing_;
  MonoTime next_ticks_at_ = MonoTime::min();
  bool needs_snapshot_ = true;
  bool is_vouched_for_ = false;
  std::vector<Buffer> unsaved_;
  std::size_t log_bytes_ = 0;
  std::size_t snapshot_bytes_ = 0;
};

}  // namespace framelock::schedule
