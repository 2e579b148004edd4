// A gateway that takes another's place, as when a venue gains gateway tables, keeps its NMOS connections.
#pragma once

#include "setup/node_show.h"

namespace framelock {

/// For a node that is about to start. If it is a gateway with no saved connections, it takes the file of one
/// that has run its cameras on this store since it last started, and has left the show without having been in
/// it with this one. A failure is logged.
void inherit_connections(NodeShow& show);

/// For each show that a node runs. A gateway never inherits from one that was in the show with it.
void note_fellow_gateways(NodeShow& show);

/// For a gateway's home that is made before its first start.
void note_never_started(Records& records);

}  // namespace framelock
