// What a drill's nodes have shed, by their own word.
#pragma once

#include <chrono>

#include "drill/run/cluster.h"

namespace framelock::drill {

/// A gateway that is not yet sending all that is asked of it.
struct Shortfall {
  std::string gateway;
  bool is_shed = false;  ///< If not, its carried cameras are only starting.
};
/// Asks the gateways of carried cameras. One that does not answer counts as starting.
std::optional<Shortfall> find_shortfall(const Show& show);

/// Each alarm of too much work or of full paths in the nodes' logs, in order, with its time from `zero`.
/// Nodes log alarms once a second.
std::vector<std::string> shedding_alarms(const Show& show, const Folder& folder,
                                         std::chrono::system_clock::time_point zero);

}  // namespace framelock::drill
