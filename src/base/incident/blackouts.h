// When a production's routers all die at once, as in a power cut, perhaps no node is left to miss them. So
// each says afterwards for how long it was down.
#pragma once

#include "incident/fact.h"

namespace framelock {

/// The first fact of a router that has crashed. It had noted once a second that it was running, until `last`.
Fact own_outage(const Show& show, const NodeConfig& router, std::uint64_t run, ShowTime last,
                ShowTime started);

/// What a router says of the time since it was stopped in good order. It counts only if it was shared too.
inline constexpr const char* kShowStopped = "show_stopped";
Fact as_orderly_stop(Fact outage);

/// Of the routers' own outages among `facts`, the parts that they shared. A router that was down alone had
/// better witnesses, since its note may be from an old disk.
Facts shared_outages(const Facts& facts, std::string_view kind = kNodeWasDown);

/// A receiver with no twin, which its own hub's routers miss from the end of those `outages`, prolongs them.
/// A twin or desk may stay down long after viewers are back, so that is a trouble of its own.
Facts with_those_still_down(Facts facts, const Facts& outages);

}  // namespace framelock
