// The metrics and alarms that every node has, whatever its role.
#pragma once

#include "clock/clock.h"
#include "link/mesh.h"
#include "node/status.h"

namespace framelock {

void add_link_status(MonoTime now, const Show& show, const Mesh& mesh, Status& status);
void add_clock_status(MonoTime now, const Show& show, const NodeConfig& self, const Clock& clock,
                      Status& status);

}  // namespace framelock
