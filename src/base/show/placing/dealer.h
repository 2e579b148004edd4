// Deals productions and outputs to routers and receivers, by their load. A version pins what was dealt, so
// the nodes that read it decide nothing, and nothing moves until it is drained or rebalanced.
//
// The file is first read as if no work had a weight (show/placing/placement.h). That settles which hub has
// each seat and replica, and so the windows and cascades. The dealer then chooses the machines within each
// hub.
#pragma once

#include "show/draft.h"
#include "show/placing/placement.h"

namespace framelock {

/// The replicas that an output is read with. They stand in the hubs of those that it will be dealt.
std::array<Id, 2> first_replicas(const Draft& draft, Survive survive, const Production& production,
                                 std::string_view first_name);

/// Gives the productions their routers and the outputs their replicas. In a hub where no router states its
/// `cores` or `zone`, it deals only among named carriers and off drained routers, unless it is to rebalance.
void deal_routers(Draft& draft);

/// The receivers for an output. A site among `named` stands for any one of its receivers, with its twin.
std::vector<Id> dealt_receivers(Draft& draft, Id output, const std::vector<Id>& named);

/// Whether `dealt_receivers` has given the output one at that receiver's site.
bool is_dealt(const Draft& draft, Id output, const NodeConfig& receiver);

/// Chooses receivers by load, for the outputs that had none. Returns whether any differs from what
/// `dealt_receivers` gave, in which case the file must be read again with `draft.dealing` pinned.
bool deal_receivers(Draft& draft);

}  // namespace framelock
