// Whose clock has jumped, when a node and some timekeepers no longer agree as they did. Times are in seconds.
#pragma once

#include <vector>

#include "clock/opinion.h"

namespace framelock {

/// Jitter hides a jump that is smaller than this.
inline constexpr double kLeastJump = 2e-3;
/// A timekeeper whose time has jumped is given this long to find that out, before it is heeded again.
inline constexpr Duration kJumpJudgedWithin = 4s;

/// How far a host clock has lately jumped against show time, however far apart they were before.
class HostJump {
 public:
  double follow(MonoTime now, double offset);

 private:
  double usual_ = 0;
  MonoTime usual_at_ = MonoTime::min();
};

/// How far this node's own time has fallen behind, which is 0 if it is the others' that has moved.
///
/// `jumps` has one for each timekeeper on air that is heard: how far its time has jumped ahead of this
/// node's. `hosts` has the same of their host clocks, of which the show has `timekeepers`.
double time_missed(std::vector<Opinion> jumps, bool is_timekeeper, const std::vector<Opinion>& hosts,
                   std::size_t timekeepers);

}  // namespace framelock
