// What a generation begins with.
#pragma once

#include "schedule/ledger.h"

namespace framelock::schedule {

/// A schedule that is further ahead of the air than this was committed by clocks that were wrong.
inline constexpr Duration kFurthestAhead = kMaxLead + 3s;

/// The volume of the as-run log in which it numbers its rows.
VolumeId volume_of(const Generation& generation);

/// Makes the ledger begin generation `fresh`, at `rate`, on tick `first` unless it was a little past that.
/// Its seats are left to the caller. Returns whether it was far past, and has been wound back.
bool begin_generation(Ledger& ledger, const Generation& fresh, Rate rate, FrameNumber first);

/// For a generation's first 30 s: when the schedule that it began from had stopped, or zero if there was
/// none.
std::optional<ShowTime> resumed_from(const Ledger& ledger);

}  // namespace framelock::schedule
