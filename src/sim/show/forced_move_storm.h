// Random shows in two hubs, whose production is forced off a hub that is only cut off. Operators go on
// working at both desks, while venues and desks change sides and nodes restart.
#pragma once

#include "sim/show/change_storm.h"

namespace framelock::sim {

/// Once a later era is on record, an earlier one must give no `ack`, no `refused` and no whole log.
ChangeStormOutcome play_forced_move_storm(std::uint64_t seed);

}  // namespace framelock::sim
