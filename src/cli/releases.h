#pragma once

#include <nlohmann/json_fwd.hpp>

namespace framelock {

/// Which release each node runs, from a status that has the metric `release_info`.
void print_releases(const nlohmann::json& status);

}  // namespace framelock
