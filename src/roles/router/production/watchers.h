#pragma once

#include "node/node.h"
#include "schedule/view.h"

namespace framelock {

/// The desks that follow one production at this router. Each is sent what changes in the view, and the whole
/// only if it asks.
class Watchers {
 public:
  Watchers(Node& node, Id production) : node_(node), production_(production) {}

  void on_watch(MonoTime now, Id desk, const Watch& watch);
  /// Call it only while ticks are being committed on time, since silence is how a desk learns that they are
  /// not.
  void tell(MonoTime now, const ScheduleState& state, FrameNumber committed);

 private:
  struct Watcher {
    Watch watch;
    MonoTime until;
    bool asked = false;
    MonoTime next_whole;
  };

  Node& node_;
  Id production_;
  std::map<Id, Watcher> watchers_;
  KeptView told_;
  FrameNumber committed_ = 0;
  MonoTime next_tick_due_;
  MonoTime next_change_;
  MonoTime next_look_;
};

}  // namespace framelock
