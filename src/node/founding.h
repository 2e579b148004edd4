#pragma once

#include "node/records.h"
#include "show/version.h"

namespace framelock {

/// Gives a store that has no show its first version. It must happen once in a show's life for each router: a
/// store that is emptied later gets the show from the other routers.
void found_store(Records& records, const Version& first);

}  // namespace framelock
