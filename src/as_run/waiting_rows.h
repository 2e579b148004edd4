#pragma once

#include <deque>

#include "as_run/disk.h"
#include "as_run/memory_log.h"
#include "node/node.h"
#include "node/records.h"

namespace framelock {

/// The rows that are on their way to a router's log. Each is put in a record in the turn that makes it.
/// Records and schedules are saved in one order, so the disk has a row before its schedule forgets it,
/// however slow or full the log's own files are.
class WaitingRows {
 public:
  /// Begins with those that the last process left waiting.
  WaitingRows(Node& node, Records& records, AsRunDisk& disk);

  /// If too many are waiting it is dropped, and its number shows that. One that `is_owed` never is: its
  /// command may have been acknowledged.
  void add(AsRun row, bool is_owed = false);
  /// Puts the new rows in their records.
  void park();
  void poll(MonoTime now);
  /// False while it is nearly full, and for as long as a command whose row it has dropped may be retried.
  bool has_room(MonoTime now) const;
  const MemoryLog& rows() const { return rows_; }

 private:
  /// The rows of one record.
  struct Sheet {
    std::uint64_t number = 0;
    std::vector<AsRun> rows;
    std::size_t bytes = 0;
    bool has_changed = false;
    bool is_closed = false;
  };

  void move_to_log(MonoTime now);
  void release(std::size_t sheets);

  Node& node_;
  Records& records_;
  AsRunDisk& disk_;
  MemoryLog rows_;
  std::deque<Sheet> sheets_;
  std::uint64_t next_sheet_ = 0;
  std::size_t bytes_ = 0;
  bool is_moving_ = false;
  MonoTime next_move_;
  bool has_dropped_ = false;  ///< Since the last poll.
  bool is_drop_saved_ = false;
  MonoTime dropped_at_ = MonoTime::min();
};

/// The records in which these rows would wait, by name.
std::map<std::string, Buffer> waiting_records(std::span<const AsRun> rows);
/// The rows that wait in a store.
std::vector<AsRun> waiting_rows(const Records& records);

}  // namespace framelock
