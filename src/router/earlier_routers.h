#pragma once

#include <set>

#include "node/node.h"
#include "schedule/report.h"
#include "schedule/store.h"

namespace framelock {

/// Three machines that were away cannot tell whether a production has run elsewhere meanwhile. So a router
/// that starts asks the show's other routers, and each says when its own schedule of it last started, if it
/// has one. A cold start waits a moment for those that are silent, and no longer, since they may be dead.
///
/// Both messages are Reports, with no life. The question wants a ledger.
class EarlierRouters {
 public:
  EarlierRouters(Node& node, schedule::Store& store) : node_(node), store_(store) {}

  /// This router has begun as one of the production's three.
  void ask(Id production);
  MonoTime poll(MonoTime now);
  bool are_awaited(MonoTime now, Id production) const;

  static bool is_for_it(const schedule::Report& report) { return report.standing.life == schedule::kNoLife; }
  /// Returns whether the disk has been marked. The production's member must then begin again, to read that.
  bool on_report(MonoTime now, Id from, const schedule::Report& report);

 private:
  struct Asking {
    Buffer snapshot;      ///< As it was on the disk. A router that joins saves another.
    std::set<Id> silent;  ///< The routers that have yet to answer.
    std::set<Id> met;     ///< Those of them that it has had a link to.
    int later = 0;        ///< How many have said that theirs started after its own.
    /// When it first reached one of its peers. Until then the production could still run elsewhere.
    std::optional<MonoTime> since;
  };

  bool is_unjoined(Id production, const Asking& asking) const;
  /// The first frame of that snapshot's generation, at the show's rate. kNoTick if there is no snapshot.
  FrameNumber last_start_of(Bytes snapshot) const;

  Node& node_;
  schedule::Store& store_;
  std::map<Id, Asking> asking_;
  MonoTime next_round_;
};

}  // namespace framelock
