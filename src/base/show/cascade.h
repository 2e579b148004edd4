// An output of one production as a source of others.
//
// It enters the show as a camera with the output's own id and name, and its levels as that camera's sounds
// and data. It has a venue to itself, whose gateways are receivers that take the output. So whatever can be
// done with a camera can be done with it.
#pragma once

#include "show/draft.h"

namespace framelock {

/// The places in `tables` of the productions, each after those whose outputs it takes. Fails at a loop.
std::vector<std::size_t> upstream_first(const std::vector<Setting>& tables);

/// Makes sources of the outputs that a production's `cascade` names, and adds their venues to its own.
void read_cascades(Draft& draft, const Setting& table, Production& production);

/// Fails if a frame of one of its cascades could come too late. The production must have its outputs.
void check_cascade_delays(const Show& show, const Setting& table, const Production& production);

/// The least delay at which a production can take a cascade, and outlive any one of its gateways or paths.
Duration delay_to_cascade(const Show& show, const Production& production, Id output);

/// The outputs that a production takes as sources.
std::vector<Id> cascades_of(const Show& show, const Production& production);

}  // namespace framelock
