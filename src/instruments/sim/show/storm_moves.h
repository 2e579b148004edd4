#pragma once

#include "sim/show/storm_edition.h"

namespace framelock::sim {

/// The moves and spares of a storm of changes. Half of the shows that have a fourth router get them.
class StormMoves {
 public:
  /// Long enough for a spare to take a seat.
  static constexpr Duration kLongDeath = 45s;

  explicit StormMoves(StormStage& stage);

  /// Now and then gives a production or the catalogue other routers, and says so. Otherwise empty.
  std::string draw_move(Edition& edition);
  /// In some shows, a router to kill for kLongDeath.
  std::optional<Id> draw_long_death();
  /// A line for each schedule that still has seats to move. `show` is a node's.
  std::vector<std::string> unfinished(const Show& show) const;
  /// Counts the schedules that end with a spare in a seat.
  void count_spares(const Show& show) const;

 private:
  StormStage& stage_;
  Chance chance_;
  bool has_moves_;
  bool has_long_death_ = false;
};

}  // namespace framelock::sim
