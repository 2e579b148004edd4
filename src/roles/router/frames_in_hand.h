// What a router's control thread knows of the frames that its workers have gathered for cold takes.
#pragma once

#include <map>

#include "router/router_plan.h"

namespace framelock {

class FramesInHand {
 public:
  void add(const WholeFrame& whole) { frames_[{whole.frame, whole.flow}] = whole; }
  void forget_before(FrameNumber frame) {
    frames_.erase(frames_.begin(), frames_.lower_bound({frame, Id{}}));
  }

  Run run_from(Id flow, FrameNumber first) const {
    Run run{first};
    for (; const WholeFrame* whole = lookup(frames_, std::pair(run.end, flow)); ++run.end) {
      run.grew = whole->reached_hub;
      if (whole->transit > 0ns) run.transit = whole->transit;
    }
    return run;
  }

 private:
  std::map<std::pair<FrameNumber, Id>, WholeFrame> frames_;
};

}  // namespace framelock
