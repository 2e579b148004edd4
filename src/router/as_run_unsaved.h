#pragma once

#include "router/as_run_gaps.h"
#include "router/as_run_inventory.h"
#include "router/as_run_parking.h"

namespace framelock {

/// The rows that are on their way to a router's as-run log. Each is parked in the file of the schedules in
/// the turn that makes it. That file is written in order, so it has a row before its schedule can forget the
/// cut, however slow or full the log's own files are.
class UnsavedRows {
 public:
  /// Begins with those that the last process left waiting.
  UnsavedRows(Node& node, schedule::Store& store, AsRunInventory& inventory);

  /// False if too many are waiting, so that it is dropped.
  bool add(AsRun row);
  /// Whether all that it holds will have been parked by the end of the next `poll`.
  bool can_park() const;
  /// The times of those that there was no room to park.
  const TimeSpans& in_memory_only() const { return in_memory_only_; }
  void poll(MonoTime now);
  AsRunPage read(const AsRunQuery& query) const { return read_page(rows_, query); }
  /// As in AsRunDisk.
  HourSummaries summarize(ShowTime until) const;

 private:
  void hold(AsRun row);
  void release(const AsRunPlace& place);
  void save(MonoTime now);
  void park();
  /// Replaces all that is parked with `rows_`.
  void park_afresh();

  Node& node_;
  schedule::Store& store_;
  AsRunInventory& inventory_;
  std::map<AsRunPlace, AsRun> rows_;
  HourSummaries hours_;  ///< Of `rows_`.
  bool is_saving_ = false;
  MonoTime next_save_;

  std::set<AsRunPlace> unparked_;  ///< Those of `rows_` that are new in this turn.
  TimeSpans in_memory_only_;
  RowPacker packer_;
  std::size_t parked_bytes_ = 0;
  bool has_spent_rows_ = false;  ///< Some that are parked have reached the log.
  bool is_replacing_ = false;
};

}  // namespace framelock
