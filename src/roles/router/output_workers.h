#pragma once

#include "link/message.h"
#include "show/placing/worker_placement.h"
#include "show/show.h"

namespace framelock {

/// Which worker has each output, at this router and at the receivers that it sends to. A receiver places its
/// own outputs, and says where. Until it has, the router places them as the receiver would.
class OutputWorkers {
 public:
  void on_show(const Show& show, const NodeConfig& router);
  void on_placement(const Show& show, const Message& message);

  const WorkerPlacement& at(Id node) const { return placements_.at(node); }

 private:
  std::map<Id, WorkerPlacement> placements_;
};

}  // namespace framelock
