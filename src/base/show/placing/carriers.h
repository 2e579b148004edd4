// Which routers make a production's outputs. Three routers vote, and any may carry (docs/carriers.md).
#pragma once

#include <functional>

#include "show/show.h"

namespace framelock {

/// Those that the file names, or else the three that have the seats.
std::vector<Id> carriers_of(const Production& production);
std::vector<Id> carriers_at(const Show& show, const Production& production, Id hub);

/// Whether the router is a replica of the output, its reserve, or has been relieved of it.
bool may_make(const Output& output, Id router);
/// All those.
std::vector<Id> makers_of(const Output& output);
bool may_make_any(const Show& show, const Production& production, Id router);
/// The replicas of all its outputs, each once.
std::vector<Id> replicas_of(const Show& show, const Production& production);

/// Two of the named carriers for the output whose turn that is, in different hubs if they stand in several.
std::array<Id, 2> deal_replicas(const Show& show, const Production& production, std::uint32_t turn);
/// Call it once the replicas are final. A reserve stands in a replica's hub, so that the windows suit it.
void choose_reserves(Show& show);

/// How long a voter's word takes to a carrier in that hub.
Duration way_to_carrier(const Show& show, Id voter, Id hub);
/// How much earlier ticks must be decided, so that carriers hear of them in time though a voter is lost.
Duration way_to_carriers(const Show& show, const Production& production);

/// Notes in each output who has made it under `before`, and no longer does. That router may go on until the
/// new replicas are at work. Returns `show` itself if there is none.
ShowPtr with_relieved(const ShowPtr& show, const Show& before,
                      const std::function<bool(Id production)>& goes_on);

}  // namespace framelock
