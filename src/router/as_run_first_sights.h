#pragma once

#include <deque>

#include "node/node.h"
#include "schedule/store.h"

namespace framelock {

/// Decides whether an output that a router sees for the first time needs a notice: it does if it carries
/// something other than its last row says. For an output with no row, it goes by what it saw the time before.
class FirstSights {
 public:
  /// As in AsRunDisk, but with the rows that are on their way to it.
  using Read = std::function<void(const AsRunQuery& query, std::function<void(AsRunPage)> done)>;
  using Log = std::function<void(const AsRun& notice)>;

  FirstSights(Node& node, schedule::Store& store, Read read, Log log);

  void add(AsRun notice) { notices_.push_back(std::move(notice)); }
  /// The log has gained earlier rows, so each output's last sight is judged again.
  void look_again();
  void poll(MonoTime now);

 private:
  using Carried = std::map<Id, std::vector<Id>>;  ///< By output.

  void judge(const AsRun& notice, const std::vector<AsRun>& last_row);

  Node& node_;
  schedule::Store& store_;
  Read read_;
  Log log_;
  std::deque<AsRun> notices_;   ///< They are looked up one at a time, since a busy disk drops reads.
  std::map<Id, AsRun> judged_;  ///< By output.
  MonoTime next_lookup_ = MonoTime::min();
  Carried without_rows_;
  Carried saved_;  ///< The same, as on disk.
};

}  // namespace framelock
