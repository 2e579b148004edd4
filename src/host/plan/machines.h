// The machine that each node should have. These are estimates, scaled from docs/performance.md.
#pragma once

#include "plan/bandwidth.h"

namespace framelock {

struct MachineSize {
  Bandwidth lan;  ///< The most that its network cards carry together, its share of the wide area included.
  double busy_cores = 0;  ///< The mean on a usual day.
  int usual_cores = 0;    ///< That, with the margin.
  int worst_cores = 0;
  int memory_gb = 0;
};

std::map<Id, MachineSize> estimate_machines(const Show& show, const TrafficRange& traffic);

}  // namespace framelock
