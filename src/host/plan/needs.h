#pragma once

#include <string>

#include "show/show.h"

namespace framelock {

/// For the engineer: each production's times, each path's rates, and each node's machine and ports.
std::string describe_needs(const Show& show);

}  // namespace framelock
