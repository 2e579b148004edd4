// The right to answer for a production. An order begins a later era only once the voters have shut the
// earlier ones out, so a router that holds this lease has not been replaced (docs/internals/answer-lease.md).
#pragma once

#include "node/node.h"
#include "node/votes.h"

namespace framelock {

/// One router's dealings with one production's voters. VoteRounds carries its messages.
class AnswerLease {
 public:
  /// What the router is after.
  struct Aim {
    Motion::Kind kind = Motion::Kind::kGrant;
    std::uint64_t era = 0;  ///< As in Motion.
    bool is_running = false;
    bool may_order = false;  ///< It finds out whether a bid could be won.
  };

  AnswerLease(const Node& node, Id production, MonoTime now) : node_(node), id_(production), aimed_at_(now) {}

  void on_show();
  void aim(MonoTime now, const Aim& aim);
  /// Call it at each slow beat. It adds its motion to the request for each voter that is to be asked.
  void ask(MonoTime now, bool is_renewal, std::map<Id, VoteRequest>& requests);
  void hear(MonoTime now, Id voter, MonoTime asked, const Vote& vote);

  bool is_held(MonoTime now, std::uint64_t era) const;
  /// As of the last beat, or MonoTime::min().
  MonoTime last_held() const { return held_at_; }
  /// It has lacked the lease for longer than it takes to ask for one.
  bool is_lost(MonoTime now) const;
  /// If not, there is nobody to answer.
  bool hears_a_desk(MonoTime now) const;
  /// It is lost, and a voter knows of a later era. Only an order can bring it back.
  bool is_outranked(MonoTime now) const;

  /// Whether the voters that answer would be enough for a bid.
  bool could_win(MonoTime now) const;
  /// A bid must be for a later era than this.
  std::uint64_t era_to_outrank(MonoTime now) const;
  /// Whether the eras before that one have been shut out.
  bool has_won(MonoTime now, std::uint64_t era) const;
  /// The desks and gateways that have not answered lately.
  std::vector<Id> silent_voters(MonoTime now) const;

 private:
  struct Heard {
    MonoTime asked = MonoTime::min();
    Vote::Verdict verdict = Vote::Verdict::kNone;  ///< On the present aim.
    std::uint64_t bid_above = 0;
  };

  /// Its last answer, if that was to a question from after that time.
  const Heard* heard_since(Id voter, MonoTime time) const;
  bool lasts_until(MonoTime time) const;
  bool would_shut_out(const Electorate::Test& has_promised) const;

  const Node& node_;
  Id id_;
  Electorate electorate_;
  Electorate last_run_under_;  ///< The latest that a voter has told of.
  Aim aim_;
  MonoTime aimed_at_;  ///< When its kind or era last changed.
  MonoTime held_at_ = MonoTime::min();
  std::map<Id, Heard> heard_;
};

}  // namespace framelock
