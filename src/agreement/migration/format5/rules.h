// How the release that wrote format 5 decided commands. Its stored ticks must give the answers that it gave.
//
// Today's structs read that format, since they have only gained members. So this folder has only the rules
// that have changed since, and calls today's for the rest. Before you change another, copy it here.
#pragma once

#include "schedule/ledger.h"

namespace framelock::format5 {

/// Applies the stored ticks to the snapshot. Empty if they make no sense.
std::optional<schedule::Ledger> replay(const schedule::Stored& stored);

/// As their namesakes in schedule/.
void apply_slot(ScheduleState& state, FrameNumber tick, const CommandBatch& batch);
Remembered carry_out(ScheduleState& state, FrameNumber tick, const JudgedCommand& judged);

}  // namespace framelock::format5
