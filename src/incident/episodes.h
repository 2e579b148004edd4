// The first step from facts to incidents: what each fact is about, and which of them go together.
#pragma once

#include "incident/fact.h"
#include "incident/kinds.h"

namespace framelock {

/// Nodes notice one fault within this time of each other.
inline constexpr Duration kAtOnce = 5s;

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
  /// The one with the key of `like` that is nearest to `time`, within `margin`. Null if there is none.
  const Episode* at(const Episode& like, ShowTime time, Duration margin = {}) const;
  /// The outages of those members that do not answer at `time`.
  std::vector<const Episode*> lost(const Team& team, ShowTime time) const;
  /// How many more members it could lose at `time`. Below zero, it has stopped working.
  int spares(const Team& team, ShowTime time) const;
  bool stops_a_team(const Episode& outage, ShowTime time) const;

 private:
  ShowTime now_;
  std::vector<Episode> all_;
};

}  // namespace framelock
