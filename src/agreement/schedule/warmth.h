#pragma once

#include "schedule/machine.h"

namespace framelock {

/// For each source that is named, the first frame from which it arrives without a gap. That is `judged.cold`
/// at the latest, and earlier where the committed state has already had routers ask for every frame up to it.
/// Frames before the state's last change are not told apart.
std::map<Id, FrameNumber> first_warm_frames(const ScheduleState& state, const JudgedCommand& judged,
                                            const Changes& changes);
/// The last of those.
FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& judged,
                             const std::vector<Id>& cameras);
/// The same for all that a take brings on air.
FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& take);

}  // namespace framelock
