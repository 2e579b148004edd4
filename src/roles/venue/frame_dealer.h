// Which of a gateway's workers sends each frame (journal/dealing-frames-evenly.md).
#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "show/show.h"

namespace framelock {

/// All cameras' frames come at once, and the last leaves when the busiest worker has done. So each source has
/// a place in a team as large as the number of workers, and no two of a team meet at a worker.
class FrameDealer {
 public:
  FrameDealer() = default;
  /// A source keeps the place that it had `before`, since its recent frames lie with the workers that sent
  /// them.
  FrameDealer(const Show& show, std::vector<Id> sources, const FrameDealer& before);

  /// `source` is what the flow is placed as.
  int worker_for(Id source, FrameNumber frame, int workers) const;

 private:
  boost::container::flat_map<Id, int> places_;
};

}  // namespace framelock
