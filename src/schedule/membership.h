#pragma once

#include <functional>

#include "schedule/cold_start.h"

namespace framelock::schedule {

using Random = std::function<std::uint64_t()>;

/// What a process knows of itself.
struct Life {
  Random random;
  LockId lock = 0;
  std::uint64_t began = 0;  ///< In seconds, by its host's clock. No promise rests on it.
  Rate rate;                ///< The show file's. A cold start brings the schedule to it.
  /// Whether the show file would lose something of this state, as by making an output end or begin afresh.
  std::function<bool(const ScheduleState&)> would_lose = [](const ScheduleState& /*state*/) { return false; };
  /// The same, of an output that another member has dropped, so that this one's word would end it.
  std::function<bool(const ScheduleState&)> would_end = [](const ScheduleState& /*state*/) { return false; };
};

/// What a starting router takes into a generation.
struct Entry {
  Ledger ledger;
  FrameNumber floor = kNoTick;
  PerMember<FrameNumber> saved{kNoTick, kNoTick, kNoTick};  ///< Standing::saved of the peers that let it in.
};

/// Rosters, and the only ways into and out of a generation: rejoining, a cold start, and freezing.
/// Each of those rests only on peers that have saved the same roster as this router holds.
class Membership {
 public:
  Membership(int self, const Roster& on_disk, Life life);

  const Roster& roster() const { return roster_; }
  bool starting() const { return starting_; }
  /// Another process has taken this member's place.
  bool replaced() const { return replaced_; }
  /// Why the start that it could make waits for an order.
  Doubt doubt() const { return doubt_; }
  /// It counts only while there is a doubt, and then until one of the three processes ends.
  void give_order();
  /// A start that waits because of the show file is judged again, as if this router had restarted.
  void on_new_file();

  /// Raises the roster. Returns whether the report is between the current incarnations of both members.
  /// `origin` is that of this router's ledger.
  bool admit(const Report& report, Origin origin);
  /// Keeps an admitted report for `enter` and `must_freeze`.
  void note(const Report& report);

  /// Names the first tick that this router offers, once for each roster. It makes a new roster once time has
  /// caught up with a schedule that was ahead.
  void offer_first(FrameNumber tick);
  /// Fills in the roster, and what a starting router says.
  void describe(Standing& standing) const;

  /// While starting: joins a generation, if it can. `mine` describes `offer`.
  std::optional<Entry> enter(const Standing& mine, const Ledger& offer);
  /// While in a generation: whether too few voters are left for it to go on.
  bool must_freeze(const Standing& mine) const;
  void freeze();

 private:
  /// A standing, with the ledger that it describes.
  struct Reply {
    Standing standing;
    Buffer ledger;
  };

  void raise(int member, Incarnation incarnation);
  void outbid(const Incarnation& rival);
  void renew();
  void shed_another_shows_roster(Origin origin);
  std::optional<Entry> load(const Reply& from, FrameNumber floor) const;
  std::optional<Entry> cold_start(const Standing& mine, const Ledger& offer);

  int self_;
  Life life_;
  Roster roster_;
  bool starting_ = true;
  bool has_joined_ = false;
  bool replaced_ = false;
  bool ordered_ = false;
  PerMember<Standing> last_heard_;  ///< From each peer, admitted or not.

  // All these belong to the present roster, and go with it.
  PerMember<std::optional<Standing>> views_;
  PerMember<std::optional<Reply>> replies_;
  std::optional<FrameNumber> first_;
  Doubt doubt_ = Doubt::kNone;
  FrameNumber ahead_by_ = 0;  ///< In ticks, with Doubt::kAhead.
};

}  // namespace framelock::schedule
