#pragma once

#include <string>

#include "show/show.h"

namespace framelock {

/// For the engineer: each production's times, each site's bandwidth, and each node's ports.
std::string describe_needs(const Show& show);

}  // namespace framelock
