#pragma once

#include <set>

#include "desk/api/desk_handle.h"

namespace framelock {

/// The names of the metrics that a client wants. Empty for all.
using MetricNames = std::set<std::string>;

struct StatusQuery {
  MetricNames metrics;
  std::set<std::string> productions;  ///< Grant::sights.

  auto operator<=>(const StatusQuery&) const = default;
};

/// The answer to /v1/status, as JSON text.
std::string report_status(const Snapshot& snapshot, const Statuses& statuses, const StatusQuery& query);

}  // namespace framelock
