#pragma once

#include "desk/desk.h"
#include "drill/judge/record.h"
#include "drill/plan/staging.h"
#include "drill/record/counting_outlet.h"
#include "sim/show/disk.h"
#include "sim/show/engineer.h"
#include "sim/show/free_camera.h"

namespace framelock::sim {

/// A drill's nodes, on simulated machines, and all that its events do to them.
class SimCluster {
 public:
  /// Starts every node, each at a moment of its own. Its arguments must outlive it. Unless `is_founded`,
  /// every disk is empty.
  SimCluster(const drill::Drill& drill, const drill::Staging& staging, World& world, drill::Record& record,
             bool is_founded = true);
  ~SimCluster();

  /// Makes this moment the zero of the drill's events.
  void start_events();

  const drill::Lineup& lineup() const { return lineup_; }
  /// Null if it is not running.
  Desk* desk(Id id) const;
  Machine& machine(Id id) const { return by_node_.at(id)->machine; }
  Disk& disk(Id id) const { return by_node_.at(id)->disk; }

  Engineer& engineer() { return engineer_; }

  /// Kills the node, and its disk loses what it had yet to sync.
  void stop(Id id) { stop(*by_node_.at(id)); }
  /// On its saved version, or else on the opening file.
  void start(Id id) { start(*by_node_.at(id)); }
  /// Applies the file through that node, on top of its version. A node that the file adds is then started.
  void apply(Id through, std::string text, Insistence insistence,
             std::function<void(const ApplyAnswer&)> done);

  /// Of all the free cameras, so far.
  std::vector<drill::Incident> slips() const;

  /// How much longer these nodes take over each new version, as with large stills.
  std::map<Id, Duration> slow_readers;

  /// Nodes that ended of their own accord, other than a router that another replaced.
  std::vector<std::string> exits;
  /// The longest that a restarted router took to vote in all its productions.
  Duration longest_rejoin{};
  /// When each disk was lost or rolled back.
  std::vector<ShowTime> disk_losses;

 private:
  /// One machine. Events that overlap add up, so it counts those that hold it.
  struct SimNode {
    Machine& machine;
    Disk disk;
    Disk::Contents old_disk;
    int kills = 0;
    int pauses = 0;
    std::pair<std::uint64_t, std::uint64_t>
        version_used;  ///< The last to be reloaded, with the run that did.
  };

  SimNode& add_node(const Show& show, Id node);
  void start(SimNode& sim_node);
  void revive(SimNode& sim_node);
  void stop(SimNode& sim_node);
  void time_rejoin(SimNode& sim_node, ShowTime started);
  void restore_disk(SimNode& sim_node, const SimNode& from, drill::Disk kind);
  void use_version(SimNode& sim_node, const Version& version);
  void add_new_nodes(const Version& version);
  void apply_lineup();
  void set(const drill::Event& event, bool on);
  void set_on_node(const drill::Event& event, bool on, SimNode& sim_node);
  void set_twin(const drill::Event& event, bool on, SimNode& sim_node);

  const drill::Drill& drill_;
  World& world_;
  drill::Record& record_;
  const drill::Staging& staging_;
  drill::Lineup lineup_;
  Engineer engineer_;
  ShowPtr opening_;  ///< As a node runs it that has no version.
  // Of the drill's own changes.
  std::string applied_text_;
  std::string refused_text_;
  std::uint64_t applying_over_ = 0;
  ShowTime applying_until_;
  Chance chance_;
  drill::CountingOutlet outlet_;
  std::map<const drill::HostSpec*, std::shared_ptr<Processor>> processors_;
  std::deque<SimNode> sim_nodes_;
  std::deque<FreeCamera> free_cameras_;
  std::map<Id, SimNode*> by_node_;
  std::map<const drill::Event*, SimNode*> twins_;
};

}  // namespace framelock::sim
