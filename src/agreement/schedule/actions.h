#pragma once

#include "schedule/machine.h"

namespace framelock {

/// Carries out a command that the machine has not seen before, or refuses it and changes nothing.
Remembered carry_out(ScheduleState& state, FrameNumber tick, const JudgedCommand& judged);

/// After a cut has come or gone, gives the levels that later cuts keep their new sources.
void carry_forward(OutputState& output, FrameNumber from);

}  // namespace framelock
