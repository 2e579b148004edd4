#pragma once

#include "show/show.h"

namespace framelock {

/// Whether it is only a node's own file, on which that waits for its first version. The file may be stale, or
/// be refused, so nothing that lasts may be written or dropped on its word.
inline bool is_provisional(const Show& show) { return show.id != ShowId{} && show.version == 0; }

}  // namespace framelock
