#include "router/output_workers.h"

#include "show/placing/load.h"
#include "wire/codec.h"

namespace framelock {

void OutputWorkers::on_show(const Show& show, const NodeConfig& router) {
  auto before = std::exchange(placements_, {});
  const WorkerPlacement& own = placements_[router.id] = place_outputs(show, router, before[router.id]);
  for (const auto& [output, worker] : own) {
    for (const Delivery& delivery : show.outputs.at(output).deliveries) {
      const Id id = delivery.receiver;
      if (!placements_.contains(id)) placements_[id] = place_outputs(show, show.nodes.at(id), before[id]);
    }
  }
}

void OutputWorkers::on_placement(const Show& show, const Message& message) {
  WorkerPlacement* known = lookup(placements_, message.from);
  const auto told = decode<WorkerPlacement>(message.body);
  if (known != nullptr && told && *told != *known)
    *known = place_outputs(show, show.nodes.at(message.from), *told);
}

}  // namespace framelock
