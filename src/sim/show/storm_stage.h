// What the parts of a storm of changes share (change_storm.h).
#pragma once

#include "sim/show/change_checker.h"
#include "sim/show/change_storm.h"
#include "sim/show/sim_cluster.h"

namespace framelock::sim {

/// The seed's last bits give some shows a plot that chance would seldom draw. Random faults come on top.
enum class Plot : std::uint8_t { kNone, kCalm, kSilentHub, kUnsavedVersion, kForcedRemoval };
Plot plot_of(std::uint64_t seed);

/// A small show that has yet to be founded. Its layout is drawn from the seed.
struct StormStage {
  explicit StormStage(std::uint64_t seed);
  /// With the layout of this drill file.
  StormStage(std::uint64_t seed, const std::string& text);

  Duration between(Duration least, Duration most) { return least + scaled(most - least, chance.share()); }
  auto pick(const auto& items) {
    return *std::next(items.begin(), static_cast<int>(chance.below(items.size())));
  }
  /// Runs the job again and again, at random gaps.
  void every(Duration least, Duration most, ShowTime until, const std::function<void()>& job);
  /// Adds a line to the story.
  void note(const std::string& event);

  /// Null unless it is running, on a version of this show.
  Node* node_at(Id id) const;
  Status status_of(Id id) const;

  Chance chance;
  drill::Drill drill;
  drill::Staging staging{drill};
  World world{staging.network()};
  drill::Record record;
  ChangeChecker checker;
  ChangeStormOutcome outcome;
  SimCluster cluster{drill, staging, world, record, false};
  /// For its sites and nodes, which never change.
  ShowPtr layout = cluster.engineer().read(cluster.engineer().first_version());
  /// Those that have a part to play. The others would only cost time, and are stopped.
  std::vector<Id> nodes;
  std::vector<Id> routers;
  std::vector<Id> desks;
};

}  // namespace framelock::sim
