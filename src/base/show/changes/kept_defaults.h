// The defaults that one production must not move for another, as it is added, changed or removed.
#pragma once

#include <vector>

#include "show/placing/pins.h"

namespace framelock {

/// Whether they are of a version that release 5.0.0 or an earlier one made.
inline bool predates_kept_defaults(const Pins& pins) {
  return !pins.routers.empty() && pins.defaults.productions.empty();
}

/// The things by number, with Id{} for each number that is free. Each that is in `before` keeps its number,
/// and the others take the lowest that are free, in their order.
std::vector<Id> keep_numbers(std::vector<Id> before, const std::vector<Id>& things);

}  // namespace framelock
