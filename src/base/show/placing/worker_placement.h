// Which of a node's threads does what. A source's frames need nothing of each other, so they go round all the
// workers, and no cut can load one more than another. What has state from frame to frame, such as an output
// or a socket, is placed by its load, and stays.
#pragma once

#include <map>
#include <vector>

#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

struct Show;

/// The flow whose workers this one's frames go to. A camera's sound goes with its picture, so that the two
/// can share batches and turns. Any other flow is placed as itself.
Id placed_as(const Show& show, Id flow);

/// The worker for one frame of what is placed as `flow`. Both ends of a link work it out, with no word
/// between them.
int worker_for_frame(Id flow, FrameNumber frame, int workers);

struct Load {
  Id subject{};
  double mbps = 0;
};

/// Each subject's worker. A receiver's is the body of Topic::kPlacement.
using WorkerPlacement = std::map<Id, int>;

/// Leaves each subject where it was `before`. The rest go, heaviest first, to the worker with least to do.
WorkerPlacement place_on_workers(std::vector<Load> loads, int workers, const WorkerPlacement& before = {});

}  // namespace framelock
