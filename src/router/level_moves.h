#pragma once

#include "schedule/machine.h"
#include "schedule/store.h"
#include "show/show.h"

namespace framelock {

/// The schedule knows a sound level by its place, and only a restart can remove or reorder levels. So a
/// router's disk keeps those of its last show file. If they have moved under a breakaway, it marks the
/// production, and a cold start waits for an order. Call it with each show file, before members are made.
void note_level_moves(schedule::Store& store, const Show& show, ShowTime now, bool is_start);

/// The outputs of a marked production that have moved levels, and a breakaway in that state from that frame
/// on.
std::vector<Id> moved_breakaways(schedule::Store& store, Id production, const ScheduleState& state,
                                 FrameNumber from);

/// Older releases kept no levels. Call it before the router is made, with the last show that it ran.
void recall_levels(schedule::Store& store, const Show& last);

}  // namespace framelock
