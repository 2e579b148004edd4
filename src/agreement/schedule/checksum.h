// The checksum by which routers find that their states differ, at a cost that does not grow with the past.
//
// All that can still air is read each time, and so is any member that is added to the state. The past is most
// of a busy state: answers, turns, last commands, counted rows and cuts that have ended. The machine folds
// each answer and cut into a running hash as it joins the past, and reads a part of the past again in each
// tick, so that bad memory is found there too. That hash is in the state, so a difference never drops out of
// it.
#pragma once

#include "schedule/machine.h"

namespace framelock {

/// Of each kind, a tick reads about this many again. That is all of a calm show's.
inline constexpr std::size_t kSweptInATick = 128;

std::uint32_t checksum_of(const ScheduleState& state);

/// Call it before `tick` first changes the state.
void sweep_past(ScheduleState& state, FrameNumber tick);
void fold_answer(ScheduleState& state, const CommandKey& key, const Remembered& answer);

/// A retry may read an answer before the sweep has come round to it, so each answer has a checksum of its
/// own.
void seal(Remembered& answer);
bool is_intact(const Remembered& answer);

}  // namespace framelock
