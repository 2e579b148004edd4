// A cascade has no proxy of its own. Its tile is that of the camera which its output shows.
#pragma once

#include <set>

#include "desk/api/desk_handle.h"

namespace framelock {

/// The camera whose proxy shows that source at that frame. None if it is a still, or is not known.
Id stand_in(const Snapshot& snapshot, Id source, FrameNumber frame);

/// The proxies to ask for, and the schedules to follow.
struct StandIns {
  std::set<Id> cameras;
  std::set<Id> productions;

  /// Adds all that may stand in for the source from `first` on, as far as is known, and what is on preview.
  void add(const Snapshot& snapshot, Id source, FrameNumber first);
};

}  // namespace framelock
