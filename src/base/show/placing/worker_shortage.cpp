#include "show/placing/worker_shortage.h"

#include <fmt/core.h>

#include "show/input_error.h"
#include "show/placing/load.h"

namespace framelock {

std::vector<WorkerShortage> find_worker_shortages(const Show& show) {
  const std::map<Id, int> fewest = workers_needed(show, Sizing::kFewestPorts);
  const std::map<Id, int> wanted = workers_needed(show, Sizing::kHalfFull);
  std::vector<WorkerShortage> shortages;
  for (const Id id : show.node_order) {
    const NodeConfig& node = show.nodes.at(id);
    // With a worker for each core, it is cores that it lacks, if anything (show/placing/cores.h).
    if (node.workers >= fewest.at(id) || (node.cores > 0 && node.workers >= node.cores - 1)) continue;
    shortages.push_back(
        {.node = id,
         .wanted = wanted.at(id),
         .is_overload = fewest.at(id) > 2 * node.workers,
         .text = fmt::format("{} has too few workers for its load: {}, where it needs {}; give it workers = "
                             "{}, which a running node takes only with --restart",
                             node.name, node.workers, fewest.at(id), wanted.at(id))});
  }
  return shortages;
}

void check_workers(const Show& running, const Show& next) {
  const std::map<Id, int> before = workers_needed(running, Sizing::kHalfFull);
  for (const WorkerShortage& shortage : find_worker_shortages(next)) {
    const int* const wanted_before = lookup(before, shortage.node);
    if (shortage.is_overload && wanted_before != nullptr && shortage.wanted > *wanted_before)
      throw InputError(shortage.text);
  }
}

}  // namespace framelock
