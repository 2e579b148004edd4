// A production that has left the show keeps its schedule on disk. One of that name may be added much later,
// with other cameras.
#pragma once

#include "schedule/store.h"
#include "show/show.h"

namespace framelock {

/// Whether the production has left the show or changed its name, and has not run since.
bool was_removed(const schedule::Stored& stored);

/// What a router brings to a cold start. That is what it has stored, unless the production was removed. An
/// output is then on its initial sources in place of any that the production no longer has. If it has none of
/// the cameras that were on air, the locks that guarded those have ended too. The disk is not changed.
schedule::Stored as_offered(schedule::Stored stored, const Show& show, const Production& production,
                            ShowTime now);

}  // namespace framelock
