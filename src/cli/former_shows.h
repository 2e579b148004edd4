// A desk reads a retry by the show file of its first try, so its last few files outlast a restart.
#pragma once

#include "desk/api/desk_handle.h"
#include "setup/node_show.h"

namespace framelock {

/// The desk is about to leave that version. `now` is by the host's clock.
void save_former_version(Records& records, const Version& version, ShowTime now);

/// Those whose commands routers may still remember, newest first.
std::deque<DeskHandle::FormerShow> saved_former_shows(NodeShow& show, const Platform& clock);

}  // namespace framelock
