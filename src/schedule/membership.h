#pragma once

#include <functional>

#include "schedule/ledger.h"

namespace framelock::schedule {

using Random = std::function<std::uint64_t()>;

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
  Membership(int self, const Roster& on_disk, Random random, Rate rate);

  const Roster& roster() const { return roster_; }
  bool starting() const { return starting_; }
  /// Another process has taken this member's place.
  bool replaced() const { return replaced_; }
  /// Two disks are empty and the third holds commands, so nobody can tell whether it holds them all.
  bool needs_order() const { return needs_order_; }
  void give_order() { ordered_ = needs_order_; }

  /// Raises the roster. Returns whether the report is between the current incarnations of both members.
  bool admit(const Report& report);
  /// Keeps an admitted report for `enter` and `must_freeze`.
  void note(const Report& report);

  /// Names the first tick that this router offers, once for each roster.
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
  std::optional<Entry> load(const Reply& from, FrameNumber floor) const;
  std::optional<Entry> cold_start(const Standing& mine, const Ledger& offer);

  int self_;
  Random random_;
  Rate rate_;
  Roster roster_;
  bool starting_ = true;
  bool has_joined_ = false;
  bool replaced_ = false;

  // All these belong to the present roster, and go with it.
  PerMember<std::optional<Standing>> views_;
  PerMember<std::optional<Reply>> replies_;
  std::optional<FrameNumber> first_;
  bool needs_order_ = false;
  bool ordered_ = false;
};

}  // namespace framelock::schedule
