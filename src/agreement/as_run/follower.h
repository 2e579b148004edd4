#pragma once

#include "schedule/machine.h"

namespace framelock {

/// Reads one production's rows out of its schedule, each once.
class LogFollower {
 public:
  struct News {
    std::vector<NumberedRow> rows;
    bool has_skipped =
        false;  ///< It has joined a volume, or the schedule had forgotten rows that it never saw.
  };

  /// The state is as of `confirmed` or later. It follows no further, since a row that is wrong would be
  /// copied to the other routers.
  News follow(const ScheduleState& state, FrameNumber confirmed);
  /// How far it has followed.
  const VolumeHead& head() const { return head_; }

 private:
  VolumeHead head_;
};

}  // namespace framelock
