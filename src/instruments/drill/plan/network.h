#pragma once

#include "drill/file/drill.h"
#include "impairment/network_plan.h"

namespace framelock::drill {

/// Every link that has a hub at one end at least, with its delay drawn from the seed, and the network's
/// events. Each link is followed by its way back, and the paths of one pair of sites stand together, in
/// order.
NetworkPlan plan_network(const Drill& drill);

}  // namespace framelock::drill
