// The first step from facts to incidents: what each fact is about, and which of them go together.
#pragma once

#include <set>
#include <span>

#include "incident/fact.h"
#include "incident/kinds.h"

namespace framelock {

/// Nodes notice one fault within this time of each other.
inline constexpr Duration kAtOnce = 5s;

/// Whether a receiver skipped frames, and took it that its twin had sent them.
bool is_covered_stall(const Fact& fact);
/// Whether its frames were worked out from two twins' stalls, which may each be several with gaps between.
bool may_overcount(const Fact& fact);

/// The facts about one trouble of one thing, for as long as they overlap.
struct Episode {
  Trouble trouble{};
  /// A node, a source, an output or a production. A path has two sites, and a link two sites or two nodes.
  std::vector<std::string> things;
  std::string detail;   ///< A path's number, a late camera, or a kind of repeat.
  std::string held_up;  ///< Of skipped frames, the receiver, since no other shares that trouble.
  ShowTime start;
  ShowTime end;  ///< Now, if it stands.
  bool stands = false;
  Facts facts;
  bool ran_through =
      false;  ///< Of a node's outage: it was missing others all the while, so it was only cut off.

  bool is_a_start() const { return detail == kOutputStarting; }
  bool is_an_orderly_stop() const;
  /// Whether a router says that it was down with others, after no orderly stop.
  bool is_a_blackout() const;
  /// Of its facts, the kind that says most.
  const Kind& leading_kind() const;
  /// Of a node's outage, the teams that it belonged to at that time. A router may lose its seat meanwhile.
  const std::vector<Team>& teams_at(ShowTime time) const;
  auto key() const { return std::tie(trouble, things, detail, held_up); }
  /// Soon after its start, when all that began with it has been noticed.
  ShowTime under_way() const { return start + std::min(kAtOnce, (end - start) / 2); }
};

class Episodes {
 public:
  Episodes(const Facts& reported, ShowTime now);

  ShowTime now() const { return now_; }
  /// In the order of their keys, and then of time.
  const std::vector<Episode>& all() const { return all_; }
  /// Those with the key of `like` that touch this time.
  std::span<const Episode> during(const Episode& like, ShowTime start, ShowTime end) const;
  /// The one with the key of `like` that is nearest to `time`, within `margin`. Null if there is none.
  const Episode* at(const Episode& like, ShowTime time, Duration margin = {}) const;
  /// The outages of those members that do not answer at `time`.
  std::vector<const Episode*> lost(const Team& team, ShowTime time) const;
  /// When a member was of use again after its outage. A router that has restarted must first join the others.
  ShowTime back_at(const Team& team, const Episode& outage) const;
  /// How many members are of use at `time`.
  int working(const Team& team, ShowTime time) const;
  /// How many more members it could lose at `time`. Below zero, it has stopped working.
  int spares(const Team& team, ShowTime time) const;
  bool stops_a_team(const Episode& outage, ShowTime time) const;
  /// Whether a production may have lost frames at `time` that no receiver counted: one was down, or its
  /// routers say themselves that they were.
  bool may_be_uncounted(const Team& routers, ShowTime time) const;
  /// Whether more than the word of those who missed its routers shows that it was off air.
  bool is_stop_proven(const Team& routers, ShowTime time) const;
  /// The longest that a receiver's twin may have been held up with it, where that is not known.
  Duration may_have_shared(const Fact& stall) const;

 private:
  void find_gaps(const Facts& facts);
  /// Until when a router that had not joined the team's production at `time` stayed out.
  std::optional<ShowTime> waits_until(const Team& team, const std::string& member, ShowTime time) const;

  ShowTime now_;
  std::vector<Episode> all_;
  std::map<std::string, std::set<std::size_t>> gaps_;  ///< By output: its repeats and its receivers' starts.
  std::map<std::string, std::set<std::size_t>> dead_receivers_;  ///< By production.
};

}  // namespace framelock
