#pragma once

#include "node/node.h"
#include "schedule/store.h"

namespace framelock {

/// How much each day of a router's as-run log has held. It is kept in the file of the schedules, so that a
/// router which starts can tell whether a day's file has gone, or has been put back to a copy.
class AsRunInventory {
 public:
  AsRunInventory(Node& node, schedule::Store& store);

  /// These two are as in AsRunDisk. Whatever changes the log goes through them.
  void add(std::vector<AsRun> entries, std::function<void()> done);
  void expire_a_day(ShowTime before, Inherited inherited);

  /// These are of one day on the disk.
  void count(const HourSummaries& hours);
  /// Call it once, when every day has been counted. It calls `on_loss` if one has less than it had, and only
  /// then begins to save over what shows that.
  void check(const std::function<void()>& on_loss);
  void poll(MonoTime now);
  void save();

 private:
  using Weights = std::map<ShowTime, std::int64_t>;  ///< By day.

  void recount(MonoTime now);

  Node& node_;
  schedule::Store& store_;
  Weights saved_;
  Weights counted_;
  bool is_checked_ = false;
  std::map<ShowTime, std::uint64_t> changes_;  ///< Of each day that has changed since it was counted.
  MonoTime next_count_ = MonoTime::min();
  MonoTime next_save_ = MonoTime::min();
};

}  // namespace framelock
