#pragma once

#include "schedule/store.h"

namespace framelock {

/// A router's seals, which it keeps in the file of the schedules. That file is written in order, so a seal
/// reaches it after the rows that it stands for.
class AsRunSeals {
 public:
  AsRunSeals(Id self, schedule::Store& store);

  /// The router that last used the disk, if its release has seals.
  std::optional<Id> former_owner() const { return former_owner_; }
  /// By production.
  std::map<std::string, AsRunSeal> claims() const;

  /// The production is new to the show, so it has had no cut.
  void begin(const std::string& production);
  /// The router takes part in its schedule.
  void open(const std::string& production);
  /// It has followed the schedule further. If it has kept the new rows, and lacks no earlier one, the seal
  /// moves on.
  void follow(const std::string& production, const AsRunProgress& progress, bool is_kept, bool is_whole);
  /// The router leaves its schedule in good order.
  void close(const std::string& production);
  /// A seal from the disk counts only once its last cut has been found in the log. These look for them.
  std::vector<AsRunQuery> searches() const;
  /// These are in its own log.
  void find(const std::vector<AsRun>& rows);
  /// Nor does any count until the log has been checked against its inventory.
  void on_log_checked() { is_log_checked_ = true; }
  /// The log has lost rows.
  void clear();
  /// Drops those of all other productions.
  void keep_only(const std::set<std::string>& productions);
  /// Call it after the turn's rows have been parked.
  void poll(MonoTime now);

 private:
  struct Held {
    AsRunSeal seal;
    bool is_found = true;
    bool is_current = false;  ///< It has moved on as far as the router has followed.
  };

  void save();

  Id self_;
  schedule::Store& store_;
  std::map<std::string, Held> held_;
  std::optional<Id> former_owner_;
  bool is_log_checked_ = false;
  bool has_news_ = false;
  MonoTime next_save_ = MonoTime::min();
};

}  // namespace framelock
