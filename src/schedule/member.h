// One router's part in one production's schedule. docs/schedule.md explains the protocol.
#pragma once

#include "schedule/archive.h"
#include "schedule/cross_check.h"
#include "schedule/hop_budget.h"
#include "schedule/membership.h"
#include "schedule/peer.h"
#include "schedule/slots.h"
#include "schedule/timing.h"

namespace framelock::schedule {

/// A slot takes no batch while this much is uncommitted before it, since its frame would be long gone.
inline constexpr Duration kMaxBacklog = 2s;

struct MemberSetup {
  Id production{};
  int member = 0;
  Life life;
  /// Asked, from within `poll`, for the batch with which to close this router's slot. It is not asked for a
  /// slot that has no chance. The batch may still lose: then the tick is committed without it.
  std::function<CommandBatch(FrameNumber tick)> batch_for;
};

/// What the caller must do after a poll.
struct Effects {
  std::vector<Report> reports;  ///< To send, each to member `to`.
  std::optional<Save> save;     ///< To store. There is no other until `Member::saved` has been called.
  MonoTime wake = kNever;
};

struct MemberCounters {
  std::uint64_t bad_reports = 0;  ///< Out of range, or from a router with another rate or order of the three.
  std::uint64_t joins = 0;
  std::uint64_t freezes = 0;
  std::uint64_t ledgers_loaded = 0;  ///< To catch up, when its peers no longer had the ticks.
  std::uint64_t divergences = 0;     ///< Its state differed from both peers', so it left to fetch theirs.
};

class Member {
 public:
  Member(MemberSetup setup, const Stored& disk) : Member(std::move(setup), disk, Ledger::restore(disk)) {}

  // Poll soon after each of these three.

  /// `from` is the authenticated sender's place among the three.
  void receive(MonoTime now, int from, const Report& report);
  /// The last poll's save is on disk.
  void saved() { archive_.finish_save(); }
  /// Lets a cold start go ahead in spite of a doubt. It does nothing unless `needs_order()`.
  void give_order() { membership_.give_order(); }
  void on_new_file() { membership_.on_new_file(); }

  Effects poll(MonoTime now, const Conditions& conditions);

  /// In a generation. Otherwise `state()` is only an offer, and nothing may be aired or answered from it.
  bool joined() const { return !membership_.starting() && !replaced() && !stopped_; }
  /// What its disk held made no sense, and counts as lost.
  bool found_damage() const { return found_damage_; }
  /// A decided batch did not decode. It does nothing more, as if it had crashed.
  bool stopped() const { return stopped_; }
  /// Its state differs from one peer's, and the other is not there to say which is right. It still votes.
  bool in_dispute() const { return joined() && in_dispute_; }
  /// Whether anything may be aired or answered from `state()`.
  bool trusted() const { return joined() && !in_dispute_ && !cross_check_.is_outvoted(); }
  /// Another process has taken this member's place, and this one must exit.
  bool replaced() const { return membership_.replaced(); }
  /// Nothing starts until an engineer says so.
  bool needs_order() const { return doubt() != Doubt::kNone; }
  Doubt doubt() const { return membership_.doubt(); }
  /// Whether it has a vote on every tick from the first uncommitted to the last closed, so that a peer may
  /// go.
  bool votes() const {
    return joined() && closing_ && floor_ < std::min(*closing_, ledger_.next) && *closing_ <= ceiling_;
  }

  const Roster& roster() const { return membership_.roster(); }
  const Ledger& ledger() const { return ledger_; }
  /// After every tick up to `committed()`.
  const ScheduleState& state() const { return ledger_.state; }
  FrameNumber committed() const { return ledger_.next - 1; }
  /// The frames that it may air. Empty unless `trusted()`.
  TickRange airable() const { return trusted() ? TickRange{ledger_.first, committed()} : TickRange{}; }
  /// A peer has shown the same state up to this tick. It is kNoTick unless `trusted()`.
  FrameNumber confirmed() const { return trusted() ? cross_check_.confirmed() : kNoTick; }
  /// An answer may be released if its tick is no later than this. It is kNoTick unless `trusted()`.
  FrameNumber durable() const;

  /// The lead that the three routers' measured delays call for, as of the last poll.
  Duration wanted_lead() const { return hops_.wanted_lead(); }
  /// The longest that a batch of this router's can take to reach that member, if it is to be decided in time.
  Duration time_to_tell(int member) const;
  /// When the ways to both its peers were last in trouble, which points to its own machine or hub.
  MonoTime troubled_at() const { return troubled_at_; }
  const HopBudget& hops() const { return hops_; }
  /// Calls `visit(tick, batch)` for each batch that it has heard of and whose tick is not committed.
  void for_each_uncommitted_batch(const Slots::BatchVisitor& visit) const {
    slots_.for_each_batch(ledger_.next, visit);
  }
  const MemberCounters& counters() const { return counters_; }

 private:
  Member(MemberSetup setup, const Stored& disk, std::optional<Ledger> restored);

  bool is_firm() const;
  Standing standing() const;
  /// The ticks on which it may close, give up, promise and vote.
  TickRange voting_range() const { return {std::max(floor_ + 1, ledger_.next), ceiling_}; }
  bool is_member(int peer) const;
  bool is_heard(int peer, MonoTime now, const Conditions& conditions) const;
  /// The first tick on which the peer can be expected to vote: kForever if it is silent or unfit.
  FrameNumber votes_from(int peer, MonoTime now, const Conditions& conditions) const;

  /// The measured hop to the nearest peer that can vote on the first uncommitted tick, or 0 if none can.
  Duration nearest_voter(MonoTime now, const Conditions& conditions) const;

  // member.cpp
  void join_or_freeze(MonoTime now, const Conditions& conditions);
  void learn(int peer, const Report& report);
  void commit();
  bool finds_dispute(MonoTime now, const Conditions& conditions) const;
  void measure(MonoTime now, const Conditions& conditions);

  // member_votes.cpp
  struct SettlingLead {
    Duration settled{};
    Duration last{};
    MonoTime settles = kNever;
  };
  MonoTime vote(MonoTime now, const Conditions& conditions);
  Conditions lenient_conditions(MonoTime now, Conditions conditions, SettlingLead& lead) const;
  void close(MonoTime now, FrameNumber closing, const Conditions& conditions);
  MonoTime give_up(int owner, MonoTime now, const Conditions& conditions);
  MonoTime contest(MonoTime now, const Conditions& conditions);

  // seat_reports.cpp
  std::optional<Report> report_to(int peer, MonoTime now, const Conditions& conditions);
  FrameNumber grant(int peer, const Conditions& conditions);

  MemberSetup setup_;
  int self_;
  bool found_damage_;
  Membership membership_;
  Archive archive_;
  Ledger ledger_;
  Slots slots_;
  PerMember<Peer> peers_;
  HopBudget hops_;
  MonoTime troubled_at_ = MonoTime::min();
  MemberCounters counters_;
  CrossCheck cross_check_{self_};
  bool in_dispute_ = false;
  bool stopped_ = false;

  // As in Standing, and only in a generation.
  FrameNumber floor_ = kNoTick;
  FrameNumber ceiling_ = kNoTick;
  FrameNumber high_ = kNoTick;
  std::optional<FrameNumber> closing_;

  SettlingLead lead_for_giving_up_;
  SettlingLead lead_for_contests_;

  /// Classic ballots that are slow to commit `tick` are started afresh, and given longer each time.
  struct Contest {
    FrameNumber tick = kNoTick;
    MonoTime began;
    int doublings = 0;
    PerMember<bool> voters{};  ///< The peers that could vote on it at the last look.
  } contest_;
};

}  // namespace framelock::schedule
