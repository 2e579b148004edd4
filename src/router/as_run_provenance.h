#pragma once

#include "node/node.h"
#include "schedule/ledger.h"

namespace framelock {

/// Whether the as-run log on a router's disk is this show's. Rows do not say, so it goes by the schedules
/// beside them. If the other routers run a schedule of another origin, the disk may be from a rehearsal, and
/// its log is held back: the router goes on writing it, deletes nothing, and gives it to nobody. But the disk
/// may just be from before the schedule began afresh, and then they have its last cut too.
class AsRunProvenance {
 public:
  /// `last_cuts` search for the last cut that the disk has of each production.
  AsRunProvenance(Node& node, schedule::Store& store, std::vector<AsRunQuery> last_cuts);

  void on_show(const Show& show);
  /// As in AsRunLog.
  void follow(Id production, const schedule::Ledger& ledger, bool is_joined);
  bool may_answer(Id asker) const;
  /// Asks those routers for its last cuts, if the log is held back.
  void ask(MonoTime now, const std::set<Id>& routers);
  /// These are in another router's log.
  void hear(const std::vector<AsRun>& rows);
  void add_status(Status& status) const;

 private:
  void save();

  Node& node_;
  schedule::Store& store_;
  std::vector<AsRunQuery> last_cuts_;
  bool is_held_back_ = false;
  bool has_show_ = false;
  std::map<Id, schedule::Origin> untried_;  ///< The disk's, by production, until one has met its peers'.
};

}  // namespace framelock
