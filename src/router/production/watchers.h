#pragma once

#include "node/node.h"
#include "schedule/view.h"

namespace framelock {

/// The desks that follow one production at this router.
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
    MonoTime next_view;
    MonoTime next_rundown;
  };
  struct Parts {
    View view;
    Rundown rundown;
    ViewDigests digests;
    Duration view_pause{};
    Duration rundown_pause{};
    MonoTime made;
  };

  static Parts parts_of(MonoTime now, const ScheduleState& state);

  Node& node_;
  Id production_;
  std::map<Id, Watcher> watchers_;
  std::optional<Parts> parts_;  ///< As last made.
};

}  // namespace framelock
