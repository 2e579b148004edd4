#pragma once

#include "sim/show/storm_moves.h"
#include "sim/show/storm_operators.h"

namespace framelock::sim {

/// In a storm of changes, founds the show, applies files and gives orders, and tells the checker of it.
class StormEngineer {
 public:
  StormEngineer(StormStage& stage, StormOperators& operators) : stage_(stage), operators_(operators) {}

  /// Runs the world until that is answered.
  bool found();
  /// Applies a random edit.
  void change(bool may_force);
  /// Has operators use something, and a moment later removes it through the furthest desk.
  void remove_in_use(Duration after, bool is_forced);
  /// Gives each order that a router's alarm asks for. `may_lose` if a disk has lost what it had saved.
  void give_orders(bool may_lose);
  /// Call it often. It shows the checker each new version, and has operators race it.
  void watch();
  StormMoves& moves() { return moves_; }
  const StormMoves& moves() const { return moves_; }

 private:
  /// Adds or removes one of Edition::kComeAndGo, through that node.
  void toggle(Id through, const std::string& name, bool is_forced);
  void apply(Node& through, const Edition& edition, const std::string& what, bool is_forced);
  void order_catalogue(Desk& through);
  Edition edition_at(const Node& node) const;

  StormStage& stage_;
  StormOperators& operators_;
  StormMoves moves_{stage_};
  std::map<Id, VersionPtr> watched_;
  std::uint64_t raced_ = 1;  ///< The last version that operators have raced.
  /// An order with no answer is given again, as two that differ could give one version two files.
  std::optional<ShowFile> catalogue_order_;
};

}  // namespace framelock::sim
