#pragma once

#include "node/camera_use.h"
#include "schedule/command.h"

namespace framelock {

/// Keeps a command from crossing the reload that removes its source. Whichever a router meets first wins:
/// a command that it has offered counts as a use, and once it has let a source go it offers any command for
/// that as one for an unknown camera.
class LeavingSources {
 public:
  /// Replaces what that router last asked for.
  void let_go(Id asker, CameraUseQuery query, MonoTime until) { leaving_[asker] = {std::move(query), until}; }
  /// The new file now speaks for itself.
  void on_show() { leaving_.clear(); }
  /// Forgets what has been let go for long enough.
  void expire(MonoTime now);
  /// For each batch that this router offers.
  void judge(const Show& show, Id production, FrameNumber tick, CommandBatch& batch);
  void forget_up_to(FrameNumber committed) {
    offered_.erase(offered_.begin(), offered_.upper_bound(committed));
  }
  /// Why an undecided command keeps one of the query's sources, or nothing.
  std::string find_use(const Show& show, Id production, FrameNumber committed,
                       const CameraUseQuery& query) const;

 private:
  struct Leaving {
    CameraUseQuery query;
    MonoTime until;
  };

  std::map<Id, Leaving> leaving_;                ///< By the router that asked.
  std::multimap<FrameNumber, Changes> offered_;  ///< By tick.
};

}  // namespace framelock
