#pragma once

#include <nlohmann/json.hpp>

#include "show/show.h"

namespace framelock {

/// What `describe_needs` says, for a program to read. docs/planning.md lists the keys.
nlohmann::ordered_json needs_json(const Show& show);

}  // namespace framelock
