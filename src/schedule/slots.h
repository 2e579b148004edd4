#pragma once

#include <functional>
#include <map>

#include "schedule/ledger.h"

namespace framelock::schedule {

/// No more batches go into a report that holds this many bytes of them.
inline constexpr std::size_t kMaxReportedBatchBytes = 1 << 20;
/// A log keeps this many runs for a peer that is behind. One that is further behind gets the ledger.
inline constexpr std::size_t kMaxCommittedRuns = 256;
/// And this many while a peer fetches the ledger, or it might be out of date each time that it has come.
inline constexpr std::size_t kMaxRunsBesideParcel = 1024;
/// A router that is behind stops taking in later slots when a log has this many runs.
inline constexpr std::size_t kMaxLaneRuns = 2048;

struct CommitResult {
  std::vector<CommittedTick> filled;
  bool unreadable = false;  ///< It stopped at a decided tick with a batch that does not decode.
};

/// One router's knowledge of the slots of one generation. It has no clock: the caller says which slots
/// each step applies to, and must have the right to vote on them.
class Slots {
 public:
  using BatchVisitor = std::function<void(FrameNumber tick, const BatchBytes& batch)>;

  Slots(int self, FrameNumber first);

  void hear(int peer, const Report& report);
  /// Fills in the report's logs, from `first` on.
  void tell(int peer, FrameNumber first, Report& report);
  /// Whether the peer is waiting for something that it has not been told.
  bool has_news_for(int peer) const { return news_[peer]; }
  /// The peer has restarted, and knows nothing of what it said or was told.
  void forget_peer(int peer);
  /// The batches that the peer has still not confirmed are taken to have been lost.
  void repeat_batches(int peer) { times_told_[peer].clear(); }

  /// Whether, as far as this router knows, the member has said nothing of this router's slot, and so would
  /// still vote for a batch in it.
  bool is_open_at(int member, FrameNumber tick) const;
  /// The latest tick at which both peers had given up on this router's slots.
  FrameNumber last_passed_over() const;
  void close(TickRange ticks, const BatchBytes& batch);
  void give_up(int owner, TickRange ticks);
  void follow(TickRange ticks);
  /// Takes part in classic ballots, and starts them where there is none. `afresh` starts them everywhere.
  void contest(TickRange ticks, bool afresh);

  /// Moves the ledger past every tick whose three slots are decided. Returns those that held a batch.
  /// It asks `is_intact` about the ledger before the first of those, and stops there if it is not.
  CommitResult commit(Ledger& ledger, std::optional<ScheduleState>* before_adoption,
                      const std::function<bool()>& is_intact);
  /// A batch has changed in this router's own memory. It has been neither told nor applied.
  bool has_broken_seal() const { return has_broken_seal_; }
  /// Those from tick `first` on that have not been given up.
  void for_each_batch(FrameNumber first, const BatchVisitor& visit) const;
  /// The oldest tick that it can still tell.
  FrameNumber first() const { return logs_[0].first(); }
  /// Lets go of committed ticks: those before `wanted`, and more if there are too many.
  void trim(FrameNumber wanted, FrameNumber next, std::size_t most_runs = kMaxCommittedRuns);

 private:
  bool check_seal(const Slot& slot);
  template <class Step>
  void change(int owner, TickRange ticks, Step&& step);

  int self_;
  PerMember<SlotLog> logs_;
  PerMember<bool> news_{};
  bool has_broken_seal_ = false;
  /// For each peer, by owner and tick, the reports that have carried a batch since `repeat_batches`.
  PerMember<std::map<std::pair<int, FrameNumber>, int>> times_told_;
  PerMember<FrameNumber> gave_up_on_us_{kNoTick, kNoTick,
                                        kNoTick};  ///< The last tick at which each peer did.
};

}  // namespace framelock::schedule
