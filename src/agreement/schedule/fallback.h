// The state machine's rules for a fallback, which is otherwise a take like any other.
//
// Switch::lost holds, for each level, the source that a fallback took off it. An operator's cut clears it,
// unless it puts that very source straight back. So a level whose `lost` is
//   - not named shows what an operator chose;
//   - another source stands on a fallback;
//   - its own source has had its fallback overruled.
//
// A fallback also names each healthy sound that would have followed the picture off the air, and so holds it
// there. That level's `lost` is the dead camera's, and it follows again once that layer is off its fallback.
// Where an earlier layer has lost the same camera, it is the number of its own layer instead.
//
// A level that is on a shuffle stays on it. The sound that is named goes to Switch::under, and the shuffle's
// bare numbers pick from that. In the fallback that lets go of it, `under` is kFollow.
//
// A fallback that names no layer breaks a dead sound level away to a spare. That level's `lost` is kFollow,
// until a take names it.
#pragma once

#include "schedule/machine.h"

namespace framelock {

inline constexpr std::string_view kFallbackOperator = "fallback";

/// The source that a fallback stands in for on that level, or kNotNamed.
Id stands_in_for(const Switch& cut, Level level);
/// Whether the level shows a source that an operator took back from a fallback.
bool is_overruled(const Switch& cut, Level level);

/// Whether a fallback holds that sound level on the sound that it had.
bool is_held(const Switch& cut, std::size_t level);
/// That sound, if it does.
Id held_sound(const Switch& cut, std::size_t level);
/// Whether a fallback has put that sound level on a spare.
bool is_on_spare(const Switch& cut, std::size_t level);

/// Sets `cut.lost`, `cut.under` and the levels that the cut keeps, for it to follow `before`.
void follow_on(const Switch& before, Switch& cut, std::size_t layers);

/// Whether the command is a fallback, and its output has had another cut since the one that it names. A
/// booking counts only if it comes before `landing`.
bool is_superseded(const ScheduleState& state, const Command& command, FrameNumber landing);
/// A cut that lands ahead of a fallback is the newer decision.
void void_fallbacks_after(Cuts& cuts, FrameNumber frame);

}  // namespace framelock
