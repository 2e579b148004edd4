#pragma once

#include "node/node.h"
#include "router/as_run_gaps.h"
#include "router/as_run_seals.h"

namespace framelock {

/// What a router may claim of its as-run log. Its disk may be new or old, so that alone proves nothing. A
/// production's log is whole once the router follows the schedule, and has copied all that is earlier: from a
/// router whose log is whole, from one whose seal vouches with its own, or else from both of the others.
class AsRunCoverage {
 public:
  AsRunCoverage(Node& node, schedule::Store& store);

  void on_show() { noted_day_.reset(); }
  void poll(MonoTime now);
  /// It has a row for each cut of that production from the last call up to `until`, unless it `has_gap`.
  void follow(const std::string& production, ShowTime until, bool has_gap);
  /// Call it after `follow`, when the rows have been added.
  void seal(const std::string& production, const AsRunProgress& progress, bool are_rows_parked);
  AsRunGaps& gaps() { return gaps_; }
  AsRunSeals& seals() { return seals_; }
  /// It has all that the peer had before `end`, when the peer claimed `theirs`.
  void copied(ShowTime now, Id peer, ShowTime end, const AsRunClaims& theirs);
  /// Whether it has copied from another of a moved production's old routers since the last call.
  bool take_has_taken_over() { return std::exchange(has_taken_over_, false); }
  /// It learns of line-ups from desks, from other routers' claims, and from any log.
  void note(const Lineups& lineups);
  void note(const HourSummaries& hours);
  /// The production's schedule has begun from nothing at that time, but it may have an earlier log.
  void begin(const Production& production, ShowTime time);
  /// The routers to hear from before it can rule out such a log.
  std::set<Id> unheard() const;
  void hear(Id router, const AsRunClaims& theirs);
  /// These were on its own disk when it started.
  void find(const HourSummaries& hours);

  /// It changes when the log loses rows that it had.
  std::uint64_t edition() const { return first_edition_ + store_.as_run().days_lost(); }
  AsRunClaims claims() const;
  /// Whether the logs of all the productions that it now holds are whole, with all that their earlier
  /// routers can still hand on.
  bool is_whole() const;
  /// Whether each log that it keeps is whole, those of past productions included.
  bool has_all_that_it_keeps() const;
  /// How far a copy from this peer must go to help make one of them whole. Empty if none would.
  std::optional<ShowTime> wanted_from(Id peer) const;
  /// The routers to compare logs with.
  std::set<Id> peers() const;
  /// Whether the two hold a production together in the present show.
  bool shares_with(Id peer) const;
  /// Whether this router is to have the log that `peer` has of that line-up.
  bool keeps(const Lineup& lineup, Id peer) const;

 private:
  struct Kept {
    AsRunCover cover;  ///< But for its gap, which is in `gaps_`.
    ShowTime since;    ///< Until it is whole, it may lack earlier cuts.
    std::set<Id> copied_from;
  };

  bool is_in(const std::array<Id, 3>& routers) const;
  const Production* in_show(const std::string& production) const;
  /// The other routers of the show that are to have its log.
  std::set<Id> keepers_of(const std::string& production) const;
  /// Of two ends of one line-up, the later is kept.
  void note(const Lineup& lineup, const LineupEnd& end);
  /// Its own disk names that line-up.
  void inherit(const Lineup& lineup);
  int count_in_show(const Lineup& lineup) const;
  /// Whether the production may have a log on routers that it has not heard from.
  bool has_unknown_past(const std::string& production) const;
  void review(ShowTime now);
  void take_over_from(ShowTime now, Id peer);

  Node& node_;
  schedule::Store& store_;
  std::uint64_t first_edition_;
  std::uint64_t kept_edition_;        ///< `kept_` is about this one.
  std::map<std::string, Kept> kept_;  ///< By production.
  /// Of every production that the log may have, whichever routers held it. A desk needs them to tell what is
  /// missing while all three of a past one's are off, so they are saved, and passed from router to router.
  Lineups lineups_;
  Lineups inherited_;  ///< As its disk had them. They wait for show time.
  bool has_new_lineups_ = false;
  bool has_taken_over_ = false;
  bool has_run_a_show_;          ///< So `lineups_` has all the productions of its last show file.
  std::set<std::string> added_;  ///< The productions that it has seen come into the show.
  std::map<std::string, std::set<Id>> heard_;  ///< For each production with an unknown past.
  AsRunSeals seals_;
  AsRunGaps gaps_;
  std::map<Lineup, std::set<Id>> taken_over_from_;  ///< Of the earlier line-ups of its own productions.
  std::optional<ShowTime> noted_day_;               ///< The day for which the show's own are among them.
};

}  // namespace framelock
