#pragma once

#include "show/show.h"
#include "sim/show/disk.h"

namespace framelock::sim {

/// Leaves a router's disk as it is when the first era of each of its schedules has been recorded, and none
/// has begun. It saves a simulation the seconds that founding takes, and lets routers run with no catalogue.
Disk& found_eras(Disk& disk, const Show& show, Id router);

}  // namespace framelock::sim
