#pragma once

#include "node/camera_use.h"
#include "node/status.h"
#include "schedule/view.h"

namespace framelock {

/// Why one of the query's cameras cannot leave the production, or nothing. `aired` is the last frame that has
/// left.
std::string find_camera_use(const Show& show, Id production, const View& view, FrameNumber aired,
                            const CameraUseQuery& query);

/// Raises an alarm for each output that is on a camera which its production lacks, or which has no sound for
/// a level that follows it.
void add_camera_alarms(const Show& show, const Production& production, const ScheduleState& state,
                       FrameNumber leaving, Status& status);

}  // namespace framelock
