#pragma once

#include "drill/plan/staging.h"
#include "drill/run/machine.h"

namespace framelock::drill {

/// Every node of a drill, and the events that befall them. The network's events are the emulator's business.
/// No node outlives the thread that uses this.
class Cluster {
 public:
  /// Writes the show file and the secrets. The first `tend` starts the nodes. `next_release` is as in
  /// RunOptions.
  Cluster(const Drill& drill, const Staging& staging, const Folder& folder, int link_board,
          std::filesystem::path next_release);

  /// The show as it started.
  const Show& show() const { return *show_; }
  std::map<std::string, Machine>& machines() { return machines_; }

  /// Returns how any nodes have ended that nobody asked to.
  std::vector<std::string> tend();
  /// `event` is one of the drill's own, and `start` its zero.
  void begin(const Event& event, ShowTime start);
  void undo(const Event& event);
  void keep_old_disks();

  /// Saves each node's metrics, for whoever has to find out why a drill failed.
  void save_metrics();
  std::vector<std::string> stop();

 private:
  void bend(const Event& event, int sign);
  void start_twin(const Event& event);
  void rewrite_show(const Event& event, ShowTime start);
  std::filesystem::path token_file() const { return folder_.cluster() / "upgrader.token"; }
  void finish_upgrade(const Event& event);
  /// Adds to `ends` those that have ended otherwise than the drill says. `is_last` waits for them.
  void judge_finishes(bool is_last, std::vector<std::string>& ends);

  const Drill& drill_;
  const Staging& staging_;
  const Folder& folder_;
  std::filesystem::path next_release_;
  std::map<const Event*, Child> finishes_;
  Lineup lineup_;
  ShowPtr show_;
  std::map<std::string, Machine> machines_;
  std::map<const Event*, Machine> twins_;
  std::map<std::string, int> cameras_off_;
  std::map<std::string, int> full_disks_;
};

}  // namespace framelock::drill
