#pragma once

#include <map>
#include <set>

#include "drill/file/drill.h"

namespace framelock::drill {

/// All that a drill's events can change in its show file, at one moment.
struct Lineup {
  std::vector<std::string> cameras;
  std::vector<std::string> outputs;
  std::map<std::string, std::vector<std::string>> initial;   ///< For every output that there will ever be.
  std::map<std::string, DelayChange> delay_changes;          ///< By production.
  std::map<std::string, int> machines;                       ///< By node. See Addresses.
  std::map<std::string, int> workers;                        ///< By node, if not left to the product.
  std::map<std::string, std::vector<std::string>> routers;   ///< By production, likewise.
  std::map<std::string, std::vector<std::string>> carriers;  ///< By production, if it names any.
  // Their cameras and outputs are listed above all the same.
  std::set<std::string> absent_sites;
  std::set<std::string> absent_productions;

  /// At the drill's start.
  static Lineup of(const Drill& drill);
  /// With all that is ever added, and nothing removed.
  Lineup fullest(const Drill& drill) const;

  /// Makes the change, if it is one. A new delay glides in once every node has had kTimeToAir to reload.
  void apply(const Drill& drill, const Event& event, ShowTime now);
  /// The machine of its own on which this one of the drill's events starts a router.
  int spare_machine(const Drill& drill, const Event& event) const;
};

inline bool needs_machine(const Event& event) {
  return event.kind == EventKind::kMove || event.kind == EventKind::kTwin;
}

/// What is added on air has this long to reach the air, and then is held to every promise.
inline constexpr Duration kTimeToAir = 2s;

/// The part of the drill for which each camera or output that comes or goes is promised.
std::map<Id, Range<Duration>> lifetimes(const Drill& drill);
/// The same, for operators' choices. They leave alone an output that is soon to be removed.
std::map<Id, Range<Duration>> tenures(const Drill& drill, const Show& show);

}  // namespace framelock::drill
