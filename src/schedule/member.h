// One router's part in one production's schedule. docs/internals/schedule.md explains the protocol.
#pragma once

#include <deque>
#include <utility>

#include "schedule/applicant.h"
#include "schedule/archive.h"
#include "schedule/cross_check.h"
#include "schedule/founding.h"
#include "schedule/hop_budget.h"
#include "schedule/horizons.h"
#include "schedule/nomination.h"
#include "schedule/peer.h"
#include "schedule/settling_lead.h"
#include "schedule/slots.h"

namespace framelock::schedule {

/// A slot takes no batch while this much is uncommitted before it, since its frame would be long gone.
inline constexpr Duration kMaxBacklog = 2s;

/// What the caller must do after a poll.
struct Effects {
  std::vector<Report> reports;  ///< To send, each to router `to`.
  std::optional<Save> save;     ///< To store. There is no other until `Member::saved` has been called.
  /// An encoded ledger with acknowledged commands that the schedule which it has joined lacks. To keep, ahead
  /// of `save`.
  std::optional<Buffer> other_history;
  MonoTime wake = kNever;
};

struct MemberCounters {
  std::uint64_t bad_reports = 0;  ///< Out of range, or from a router with another rate.
  std::uint64_t joins = 0;
  std::uint64_t freezes = 0;         ///< It has left a generation.
  std::uint64_t ledgers_loaded = 0;  ///< To catch up, when its peers no longer had the ticks.
  std::uint64_t divergences = 0;     ///< Its state differed from both peers', so it left to fetch theirs.
  std::uint64_t memory_faults = 0;   ///< It started again from its disk, and the other counters from zero.
};

class Member {
 public:
  Member(MemberSetup setup, const Stored& disk) : Member(std::move(setup), disk, Ledger::restore(disk)) {}

  // Poll soon after each of these.

  /// `from` is the authenticated sender, which may be any router.
  void receive(MonoTime now, Id from, const Report& report);
  /// The last poll's save is on disk.
  void saved() { archive_.finish_save(); }
  /// Lets a start go ahead, if its doubt `needs_only_consent`.
  void give_order() { founding_.give_order(); }
  /// Draws and saves a ticket for an era that is called for, unless it has one. It carries on meanwhile.
  void draw_ticket(std::uint64_t era);
  /// The catalogue has recorded that era, so earlier ones are over. Tell each new Member, until it has
  /// joined.
  void found(const Era& era);
  /// That era has begun, on whichever routers.
  void hear_of_era(std::uint64_t era) { papers_.era = std::max(papers_.era, era); }

  Effects poll(MonoTime now, const Conditions& conditions);
  /// Whether `state()` is as the last tick left it. If not, the member has left, and its next poll starts it
  /// again from its disk, as after a crash.
  bool check_memory();

  /// In a generation. Otherwise `state()` is only an offer, and nothing may be aired or answered from it.
  bool joined() const {
    return is_in_generation_ && is_seated() && !replaced_ && !stopped_ && !has_bad_memory();
  }
  /// Its seat among `routers()`, if it has joined.
  int place() const { return self_; }
  /// Those that `Conditions::links` must lead to: the seated ones if it has joined, or else `wanted`.
  PerMember<Id> routers(const PerMember<Id>& wanted) const { return joined() ? seats().routers() : wanted; }
  /// As of its ledger, which may be stale unless it has joined.
  Seating seating() const;
  /// The last that `draw_ticket` asked for, once it is on disk.
  std::optional<Ticket> drawn_ticket() const;
  /// What its disk held made no sense, and counts as lost.
  bool found_damage() const { return found_damage_; }
  /// A decided batch did not decode. It does nothing more, as if it had crashed.
  bool stopped() const { return stopped_; }
  /// Its state differs from one peer's, and the other is not there to say which is right. It still votes.
  bool in_dispute() const { return joined() && in_dispute_; }
  /// Whether anything may be aired or answered from `state()`.
  bool trusted() const { return joined() && !in_dispute_ && !cross_check_.is_outvoted(); }
  /// Another process with this router's name has taken its seat, and this one must exit.
  bool replaced() const { return replaced_; }
  /// The routers of which two processes have held one ticket at once, and when it last heard so.
  const std::map<Id, MonoTime>& clones() const { return clones_; }
  /// Nothing starts until an engineer says so, or the third router comes.
  bool needs_order() const { return doubt() != Doubt::kNone; }
  Doubt doubt() const;
  /// The router that was giving up a seat, if a start may need it since its newcomer may never have saved.
  std::optional<Id> leaver() const;
  /// Whether it has a vote on every tick from the first uncommitted to the last closed, so that a peer may
  /// go.
  bool votes() const {
    return joined() && closing_ && first_ <= std::min(*closing_, ledger_.next) &&
           *closing_ <= ledger_.horizon();
  }

  Id production() const { return setup_.production; }
  bool holds_backup() const { return is_fresh_copy_ || papers_.is_backup; }
  const Papers& papers() const { return papers_; }
  Life life() const { return life_; }
  const Ledger& ledger() const { return ledger_; }
  /// After every tick up to `committed()`.
  const ScheduleState& state() const { return ledger_.state; }
  /// As it was just before it adopted a version, if it has done so since the last call.
  std::optional<ScheduleState> take_state_before_adoption() { return std::exchange(before_adoption_, {}); }
  FrameNumber committed() const { return ledger_.next - 1; }
  /// The frames that it may air. Empty unless `trusted()`.
  TickRange airable() const { return trusted() ? TickRange{ledger_.first, committed()} : TickRange{}; }
  /// A peer has shown the same state up to this tick. It is kNoTick unless `trusted()`.
  FrameNumber confirmed() const { return trusted() ? cross_check_.confirmed() : kNoTick; }
  /// An answer may be released if its tick is no later than this. It is kNoTick unless `trusted()`.
  FrameNumber durable() const;
  /// Counts the commands up to that tick. It is empty until this generation's first state is on two disks.
  Milestone answered() const;
  /// Whether the disks of all three seats have that tick.
  bool is_on_every_disk(FrameNumber tick) const {
    return trusted() && tick < std::min({archive_.saved(0), archive_.saved(1), archive_.saved(2)});
  }
  /// When it last heard of another generation of its era that must yield to its own.
  MonoTime prevailed_at() const { return prevailed_at_; }

  /// The lead that the three routers' measured delays call for, as of the last poll.
  Duration wanted_lead() const { return hops_.wanted_lead(); }
  /// The longest that a batch of this router's can take to reach that member, if it is to be decided in time.
  Duration time_to_tell(int member) const;
  /// When the ways to both its peers were last in trouble, which points to its own machine or hub.
  MonoTime troubled_at() const { return troubled_at_; }
  /// Whether `batch_for` may give entries that no operator waits for. If not, they wait for a later tick.
  bool has_time_to_change(MonoTime now) const { return post_.has_time_to_change(now, state()); }
  const HopBudget& hops() const { return hops_; }
  /// Calls `visit(tick, batch)` for each batch that it has heard of and whose tick is not committed.
  void for_each_uncommitted_batch(const Slots::BatchVisitor& visit) const {
    slots_.for_each_batch(ledger_.next, visit);
  }
  const MemberCounters& counters() const { return counters_; }

 private:
  Member(MemberSetup setup, const Stored& disk, std::optional<Ledger> restored);

  bool has_bad_memory() const { return is_state_spoiled_ || slots_.has_broken_seal(); }
  const Seats& seats() const { return ledger_.state.seats; }
  /// It stops being so at the moment that it commits another's claim.
  bool is_seated() const { return seats()[self_].first == first_; }
  /// The ticks on which it may close, give up, promise and vote.
  TickRange voting_range() const;
  /// The longest gap between the reports of a router that is well.
  Duration silence() const { return 2 * setup_.rate.period() + kLeadMargin; }
  bool is_heard(int peer, MonoTime now) const { return peers_[peer].heard > now - silence(); }
  bool hears_a_peer(MonoTime now) const;
  /// The first tick on which the peer can be expected to vote: kForever if it is silent or unfit.
  FrameNumber votes_from(int peer, MonoTime now) const;
  /// The measured hop to the nearest peer that can vote on the first uncommitted tick, or 0 if none can.
  Duration nearest_voter(MonoTime now) const;

  // member.cpp
  void restart_from_disk();
  Effects take_turn(MonoTime now, const Conditions& conditions);
  void take_note(MonoTime now, const Standing& theirs);
  void track(MonoTime now, int peer, Id node, Life life, FrameNumber first);
  void learn(MonoTime now, int peer, const Report& report);
  void commit(MonoTime now);
  void note_commands(FrameNumber first, std::uint64_t commands_before);
  FrameNumber saved_and_agreed() const;
  void note_progress();
  bool finds_dispute(MonoTime now) const;
  void measure(MonoTime now, const Conditions& conditions);
  Standing standing(MonoTime now) const;

  // member_starts.cpp
  Starting offer() const;
  void begin_life();
  void start(MonoTime now, const Conditions& conditions, Effects& effects);
  bool may_found(MonoTime now, const Conditions& conditions) const;
  void enter(MonoTime now, Ledger ledger, Effects& effects);
  bool awaits_founders_disks() const;
  void check_seats(const Generation& generation, const Seats& theirs);
  bool must_yield_to(MonoTime now, const Seating& known, const Caller& rival);
  bool must_leave(MonoTime now, const Conditions& conditions);
  bool must_start_with(MonoTime now, const DesksWord& desks, const Standing& partner);

  // member_claims.cpp
  bool asks_for(const Caller* caller, int place) const;
  std::optional<Nomination> nomination(MonoTime now, const Conditions& conditions) const;
  std::optional<Claim> next_claim(MonoTime now) const;

  // member_votes.cpp
  MonoTime vote(MonoTime now, const Conditions& conditions);
  Conditions lenient_conditions(MonoTime now, Conditions conditions, SettlingLead& lead) const;
  void close(MonoTime now, FrameNumber closing, const Conditions& conditions);
  bool is_being_passed_over(MonoTime now, FrameNumber closing, const Conditions& conditions);
  void raise_horizon(MonoTime now, FrameNumber closing);
  MonoTime give_up(int owner, MonoTime now, const Conditions& conditions);
  MonoTime contest(MonoTime now, const Conditions& conditions);

  // member_reports.cpp
  void send_reports(MonoTime now, const Conditions& conditions, Effects& effects);
  Effects last_words(MonoTime now) const;
  std::optional<Report> report_to(Id router, MonoTime now, const Standing& mine);
  bool needs_catching_up(int peer, MonoTime now) const;
  void tell_peer(int peer, MonoTime now, bool is_behind, Report& report);
  Duration round_trip_to(std::optional<int> peer) const;
  std::optional<int> peer_at(Id router) const;

  // member_ledgers.cpp
  const Ledger* ledger_for(const Caller& caller) const;
  /// Returns whether that is news.
  bool give_ledger(MonoTime now, const Caller& caller, const Ledger& ledger, Report& report);
  /// False if it must wait its turn.
  bool give_ledger_to_peer(MonoTime now, int peer, Report& report);
  ParcelPtr pack(MonoTime now, const Ledger& ledger, Report& report);
  void drop_old_parcels(MonoTime now);
  void drop_parcels();
  bool has_parcels() const;
  bool wants_ledger_of(const Caller& caller) const;
  std::vector<LedgerPost::Wanted> labels_wanted(MonoTime now) const;
  void collect_ledger(MonoTime now);
  void catch_up(MonoTime now, Ledger ahead);

  MemberSetup setup_;
  bool found_damage_;
  Papers papers_;
  Archive archive_;
  Ledger ledger_;
  std::optional<ScheduleState> before_adoption_;
  Life life_;
  Callers callers_;
  std::map<Id, Told> told_;
  LedgerPost post_{setup_.carrier};
  std::uint64_t serial_ = 0;
  std::optional<FrameNumber> closing_;  ///< As in Standing.
  HopBudget hops_;
  PerMember<Hop> links_{};
  MonoTime troubled_at_ = MonoTime::min();
  MemberCounters counters_;
  std::map<Id, MonoTime> clones_;
  bool replaced_ = false;
  bool has_met_its_clone_ = false;
  bool stopped_ = false;

  // Only while starting.
  Founding founding_;
  Applicant applicant_;
  std::optional<MonoTime> starting_since_;
  bool is_fresh_copy_ = false;  ///< Until it has been judged whether that is a backup.
  bool has_left_ = false;       ///< As in Starting, like the next.
  std::vector<Milestone> desks_answered_;
  Life last_partner_;  ///< It has left to start with that process, whose router and it had outlasted the
                       ///< third.

  // Only in a generation.
  bool is_in_generation_ = false;
  int self_ = 0;
  FrameNumber first_ = 0;  ///< As in the seat that it took.
  Slots slots_{self_, ledger_.next};
  PerMember<Peer> peers_;
  CrossCheck cross_check_{self_};
  bool is_state_spoiled_ = false;
  MonoTime next_memory_check_;
  bool in_dispute_ = false;
  bool has_heard_a_vote_ = false;
  bool is_unseated_ = false;  ///< A report has shown that another life has its seat.
  MonoTime committed_at_;
  Doubt doubt_of_partner_ = Doubt::kNone;  ///< Why it could not start with the one router that it hears.
  MonoTime prevailed_at_ = MonoTime::min();
  MonoTime seats_known_at_;  ///< When `Conditions::known` last allowed for its seats.
  std::optional<Nomination> nomination_;
  FrameNumber claim_offered_ = kNoTick;
  FrameNumber last_closed_ = kNoTick;
  FrameNumber all_were_late_ = kNoTick;  ///< The last tick that it closed late, and yet before either peer.
  /// Ticks with commands that came into the ledger together, and are answered together.
  struct Unanswered {
    TickRange ticks;
    std::uint64_t commands_before = 0;
  };
  std::deque<Unanswered> unanswered_;
  Horizons horizons_;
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
