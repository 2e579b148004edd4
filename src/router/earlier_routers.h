#pragma once

#include "node/node.h"
#include "schedule/report.h"

#include "schedule/store.h"

namespace framelock {

/// Three new machines cannot tell a production's first start from its move to them. So a router with a blank
/// disk asks the show's other routers, and one that holds an earlier schedule says so. Nothing waits for an
/// answer: it usually comes long before the clocks have locked.
///
/// Both messages are Reports, in which the router that is no member has the place kMembers.
class EarlierRouters {
 public:
  EarlierRouters(Node& node, schedule::Store& store) : node_(node), store_(store) {}

  /// This router has begun as one of the production's three.
  void ask(MonoTime now, Id production) { asking_[production] = now; }
  MonoTime poll(MonoTime now);

  static bool is_for_it(const schedule::Report& report) {
    return report.from == schedule::kMembers || report.to == schedule::kMembers;
  }
  /// Returns whether the disk has been marked. The production's member must then begin again, to read that.
  bool on_report(MonoTime now, Id from, const schedule::Report& report);

 private:
  bool is_blank(Id production) const;

  Node& node_;
  schedule::Store& store_;
  std::map<Id, MonoTime> asking_;  ///< Since when.
  MonoTime next_round_;
};

}  // namespace framelock
