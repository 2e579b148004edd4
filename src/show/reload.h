#pragma once

#include "show/show.h"

namespace framelock {

/// Throws an InputError with the cause, unless `next` may replace `running` on air.
/// `self` is the node that would reload, or null to ask for the show as a whole.
void check_reload(const Show& running, const Show& next, const NodeConfig* self = nullptr);

/// Why this node must stop, and perhaps start again, to take up `next`. Empty if a reload will do.
std::optional<std::string> restart_cause(const NodeConfig& node, const Show& next);

}  // namespace framelock
