#pragma once

#include "sim/show/storm_engineer.h"

namespace framelock::sim {

/// What goes wrong in a storm of changes.
class StormFaults {
 public:
  StormFaults(StormStage& stage, StormEngineer& engineer) : stage_(stage), engineer_(engineer) {}

  void open_with(Plot plot);
  void break_something();
  /// In some shows, kills a router for so long that a spare replaces it.
  void begin_long_death();
  /// Call it twice a second.
  void watch();

  /// When the last fault ends.
  ShowTime over_at() const { return over_at_; }
  // Each of these holds until every router has voted again.
  bool has_disk_lost_saves() const { return has_disk_lost_saves_; }
  /// The show is not expected to come back without an order.
  bool are_several_disks_bad() const { return bad_disks_ > 1; }

 private:
  enum class BadDisk : std::uint8_t { kEmpty, kRolledBack, kOldCopy, kForeign, kCopy };

  void say(const std::string& fault, Id subject, Duration lasts);
  void stop_for(Id node, Duration lasts);
  void cut_off(Id hub, Duration lasts);
  void cut_power(Id late_router, Duration lasts);
  void fill_disk(Id router, Duration lasts);
  /// The router must be stopped.
  void spoil_disk(Id router, BadDisk how, Duration lasts);
  void spoil_disks(Id router, Duration lasts);

  StormStage& stage_;
  StormEngineer& engineer_;
  std::map<Id, int> stops_;
  std::map<Id, Disk::Contents> old_disks_;
  ShowTime over_at_;
  int looks_well_ = 0;  ///< In a row, at which there was no fault and every router voted.
  int bad_disks_ = 0;
  bool has_disk_lost_saves_ = false;
  bool is_disk_rolled_back_ = false;
};

}  // namespace framelock::sim
