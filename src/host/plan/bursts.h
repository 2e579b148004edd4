#pragma once

#include "plan/bandwidth.h"

namespace framelock {

/// The bucket that a policer on a site's own line out must have, in bytes. 0 if nothing is sent on the path.
double burst_bytes(const Show& show, const TrafficRange& traffic, Id site, Path path);

}  // namespace framelock
