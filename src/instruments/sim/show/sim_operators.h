#pragma once

#include "drill/operators/script.h"
#include "sim/show/sim_cluster.h"

namespace framelock::sim {

/// A drill's operators, at simulated desks. Some also send a command again through another desk, as a client
/// does that has lost its connection.
class SimOperators {
 public:
  /// Begins the script now. Its arguments must outlive it.
  SimOperators(const drill::Drill& drill, const Show& show, World& world, SimCluster& cluster);

  /// All of the script's takes, in order, including those that are still to be pressed.
  const std::vector<drill::Switch>& takes() const { return takes_; }
  const std::vector<drill::Switch>& previews() const { return previews_; }
  bool all_answered() const { return waiting_ == 0; }

  /// Asks a desk for each production's view and as-run log, and holds them to the answers. It runs the world.
  void audit();

  /// Those in the as-run log so far. It runs the world.
  std::vector<drill::Switch> fallbacks();

  /// What the judge cannot see: answers that contradict each other, a view or the log.
  std::vector<std::string> mishaps;

 private:
  struct Unanswered {
    Press press;
    drill::Switch* entry;
    std::weak_ptr<void> wait;
  };

  void press(std::size_t cue_index, std::size_t take_index);
  void retry(Id desk, const Press& press, drill::Switch* entry);
  /// What it returns expires when the desk has answered, or died.
  std::weak_ptr<void> send(Id desk, const Press& press, drill::Switch* entry);
  void note(drill::Switch& entry, const Answer& answer);
  void audit_log(Id production, const std::vector<AsRun>& log, FrameNumber until);

  const drill::Drill& drill_;
  const Show& show_;
  World& world_;
  SimCluster& cluster_;
  drill::Script script_;
  ShowTime start_;
  Chance chance_;
  std::vector<drill::Switch> takes_;
  std::vector<drill::Switch> previews_;
  std::int64_t waiting_ = 0;
  std::vector<Unanswered> unanswered_;
};

}  // namespace framelock::sim
