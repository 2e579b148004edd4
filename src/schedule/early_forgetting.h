// A flood of commands makes the state forget answers before kAnswerLife is over. A retry with a date is then
// known to be too old. One without is dated as it arrives, so only its number can tell.
#pragma once

#include "schedule/machine.h"

namespace framelock {

/// In place of an output, in the records of `last_commands` that are about forgotten answers.
inline constexpr Id kOfForgottenAnswers = kReservedId;

void note_early_forgetting(ScheduleState& state, const CommandId& id, FrameNumber pressed);
/// Whether the command could be a retry of one of those. No router offers it then.
bool may_retry_forgotten(const ScheduleState& state, const Command& command);

}  // namespace framelock
