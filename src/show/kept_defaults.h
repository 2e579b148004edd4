// The defaults that one production must not move for another, as it is added, changed or removed.
#pragma once

#include "show/pins.h"

namespace framelock {

/// Whether they are of a version that release 5.0.0 or an earlier one made.
inline bool predates_kept_defaults(const Pins& pins) {
  return !pins.routers.empty() && pins.defaults.productions.empty();
}

}  // namespace framelock
