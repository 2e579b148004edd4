#pragma once

#include "incident/fact.h"

namespace framelock {

/// `fact` has its kind, subject and `about`.
Context context_of(const Show& show, const NodeConfig& witness, const Fact& fact);

/// The routers that keep every node's facts on disk: the timekeepers, to which every node has a link anyway,
/// and which are spread over the hubs. Others make them up to three.
std::vector<Id> fact_keepers(const Show& show);

}  // namespace framelock
