// What a site's own line has, which need not be what the show's other sites have.
#pragma once

#include "show/show.h"

namespace framelock {

/// A hub has all the show's paths. A venue may have only the first few.
inline Path paths_at(const Show& show, Id site) {
  const auto* delays = lookup(show.usual_delays, std::pair(site, show.hub_order.front()));
  return delays != nullptr ? static_cast<Path>(delays->size() - 1) : show.paths;
}

inline Path last_path(const NodeConfig& node) { return static_cast<Path>(node.paths.size() - 1); }

/// Those that both have, beside the LAN.
inline Path paths_between(const NodeConfig& one, const NodeConfig& other) {
  return std::min(last_path(one), last_path(other));
}

}  // namespace framelock
