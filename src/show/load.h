// What a show's nodes can expect to carry, from the file alone.
#pragma once

#include <map>

#include "show/show.h"

namespace framelock {

/// The rate of the fastest camera that the production may use.
double camera_mbps(const Show& show, const Production& production);

/// Media threads enough for each node's load.
std::map<Id, int> workers_needed(const Show& show);

}  // namespace framelock
