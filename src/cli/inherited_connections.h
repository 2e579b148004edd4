// A gateway that takes another's place, as when a venue gains gateway tables, keeps its NMOS connections.
#pragma once

#include "setup/node_show.h"

namespace framelock {

/// For a node that is about to start. If it is a gateway with no saved connections, it takes the file of one
/// that has run its cameras on this store since it last started, and has left the show. A failure is logged.
void inherit_connections(const NodeShow& show);

}  // namespace framelock
