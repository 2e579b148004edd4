#pragma once

#include "show/show.h"

namespace framelock {

/// Throws an InputError with the cause, unless `next` may replace `running` on air.
/// `self` is the node that would reload, or null to ask for the show as a whole.
void check_reload(const Show& running, const Show& next, const NodeConfig* self);

}  // namespace framelock
