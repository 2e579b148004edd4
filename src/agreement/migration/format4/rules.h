// The state machine of store format 4. Never edit it: layout.h says why.
#pragma once

#include "migration/format4/layout.h"

namespace framelock::format4 {

bool is_well_formed(const ScheduleState& state);
void apply_slot(ScheduleState& state, FrameNumber tick, int owner, const CommandBatch& batch);

// What its files share.

inline Cuts::const_iterator cut_in_force(const Cuts& cuts, FrameNumber frame) {
  const auto after = cuts.upper_bound(frame);
  return after == cuts.begin() ? after : std::prev(after);
}

std::uint64_t hash_of_sender(std::string_view sender);
const Changes& changes_of(const Command& command);
Changes changes_in(const ScheduleState& state, const Command& command);
FrameNumber first_unleased_frame(const Leases& leases, Rate rate, FrameNumber tick, const Held& held = {});
Remembered carry_out(ScheduleState& state, FrameNumber tick, const JudgedCommand& judged);

bool is_held(const Switch& cut, std::size_t level);
void follow_on(const Switch& before, Switch& cut, std::size_t layers);
bool is_superseded(const ScheduleState& state, const Command& command, FrameNumber landing);
void void_fallbacks_after(Cuts& cuts, FrameNumber frame);

std::map<Id, FrameNumber> first_warm_frames(const ScheduleState& state, const JudgedCommand& judged,
                                            const Changes& changes);
FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& judged,
                             const std::vector<Id>& cameras);
FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& take);

}  // namespace framelock::format4
