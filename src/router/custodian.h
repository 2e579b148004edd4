#pragma once

#include <set>

#include "schedule/store.h"
#include "show/show.h"

namespace framelock {

/// Notes on a router's disk what each show file does to the productions that it does not give this router.
/// Their schedules are never deleted, since the file may be a mistake. But a cold start then knows that an
/// empty disk is no first start, and that a schedule which has ended must not come back by itself.
class Custodian {
 public:
  Custodian(schedule::Store& store, Id self);

  /// Call it after ending the members that the show lacks, and before making those that it adds.
  void on_show(const Show& show, ShowTime now);

 private:
  schedule::Store& store_;
  Id self_;
  bool is_start_ = true;
  std::set<Id> productions_;  ///< Those of the last show file, even if another process ran it.
};

}  // namespace framelock
