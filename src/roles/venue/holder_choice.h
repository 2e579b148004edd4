// Chooses the nodes of a hub that a copy of a frame is spread over.
#pragma once

#include <functional>
#include <set>

#include "media/subscription.h"
#include "node/node.h"

namespace framelock {

/// Those that will ask as the subscriber does, and so should each get a share straight from the venue.
std::vector<Id> subscribers_of(const Show& show, const NodeConfig& subscriber,
                               const Subscription& subscription);

/// The nodes at which the subscriber can get at that flow's packets: itself, and those that it has named.
std::vector<Id> within_reach(const Show& show, const NodeConfig& subscriber, const Subscriptions& asked,
                             Id flow);

/// Who in one hub wants one flow.
struct Audience {
  std::set<Id> nodes;
  bool needs_three = false;  ///< Even if only one of them is within reach.

  void add(const Show& show, const NodeConfig& subscriber, const Subscription& subscription);
};

/// The audience, as far as it is within `reach`, and others to make three. `has_asked` says whether a node
/// has lately been heard from.
std::vector<Id> choose_holders(Node& node, MonoTime now, const NodeConfig& subscriber, Id flow,
                               const Audience& audience, const std::vector<Id>& reach,
                               const std::function<bool(Id)>& has_asked);

}  // namespace framelock
