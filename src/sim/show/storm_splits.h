#pragma once

#include "sim/show/storm_stage.h"

namespace framelock::sim {

/// Cuts two hubs apart. Each venue and desk reaches one of them, both or neither, and that keeps changing.
class StormSplits {
 public:
  explicit StormSplits(StormStage& stage);

  /// `stays` is a desk that keeps to its own hub.
  void begin(Id stays);
  /// Moves a venue or a desk, mends the line for a moment, or restarts a node.
  void shake();
  void mend();

 private:
  /// A bit for each hub. Two nodes reach each other if they share one.
  using Sides = unsigned;

  Sides home_of(Id node) const;
  void place(Id node, Sides sides);

  StormStage& stage_;
  std::map<Address, Id> nodes_;
  std::map<Id, Sides> sides_;  ///< Empty while nothing is cut.
  std::vector<Id> movers_;
  ShowTime mended_until_;
  std::set<Id> stopped_;
};

}  // namespace framelock::sim
