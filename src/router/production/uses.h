// What a production's schedule has that a show file would take away.
#pragma once

#include "node/status.h"
#include "schedule/machine.h"
#include "show/show.h"

namespace framelock {

/// What the state holds from frame `from` on that `show` does not allow.
std::set<Misfit> find_misfits(const Show& show, const ScheduleState& state, FrameNumber from);

/// Likewise, what `show` has only as a later source of the same name than the file with that Turnover::count.
std::set<Misfit> find_replaced(const Show& show, const Output& output, const ScheduleState& state,
                               FrameNumber from, std::uint64_t turnover);

/// Whether `show` allows every source that the command names. What it says of outputs and levels that the
/// show lacks is left to the state machine.
bool fits(const Show& show, const Command& command);

/// A sentence for each use that keeps the file that `running` proposes out of force. There must be one.
/// `from` is the first frame that has yet to leave the routers.
std::vector<std::string> find_objections(const Show& running, const ScheduleState& state, FrameNumber from);

/// Whether the command could give cause for such a sentence.
bool would_object(const Show& running, const ScheduleState& state, const Command& command);

/// A sentence for each lock and booking that a schedule loses by taking up `show`.
std::vector<std::string> find_losses(const Show& former, const Show& show, const ScheduleState& state,
                                     FrameNumber from);

/// Each lock and booking, in words.
std::vector<std::string> find_work(const Show& show, const ScheduleState& state);

/// Of outputs that are on a source which the show does not allow, or that follow a camera without sound.
void add_source_alarms(const Show& show, const ScheduleState& state, FrameNumber leaving, Status& status);

}  // namespace framelock
