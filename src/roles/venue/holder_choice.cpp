#include "venue/holder_choice.h"

#include "media/route.h"

namespace framelock {

/// Voters that carry the pictures all ask for the whole production. Otherwise an output's two replicas ask
/// for it, and a camera that no output shows may be held anywhere.
std::vector<Id> subscribers_of(const Show& show, const NodeConfig& subscriber,
                               const Subscription& subscription) {
  const Production* production = lookup(show.productions, subscription.production);
  if (subscriber.role != Role::kRouter || production == nullptr) return {subscriber.id};
  if (subscription.standby != Id{}) {
    std::vector<Id> replicas{subscription.first_replica, subscription.standby};
    std::erase_if(replicas, [&](Id id) {
      const NodeConfig* replica = lookup(show.nodes, id);
      return replica == nullptr || replica->site != subscriber.site;
    });
    return replicas;
  }
  if (!production->carriers.empty() || std::ranges::count(production->routers, subscriber.id) == 0) return {};
  return routers_at(show, *production, subscriber.site);
}

std::vector<Id> within_reach(const Show& show, const NodeConfig& subscriber, const Subscriptions& asked,
                             Id flow) {
  std::vector<Id> nodes;
  if (const std::vector<Id>* named = lookup(asked.holders, show.flows.at(flow).site)) nodes = *named;
  if (std::ranges::count(nodes, subscriber.id) == 0) nodes.push_back(subscriber.id);
  return nodes;
}

void Audience::add(const Show& show, const NodeConfig& subscriber, const Subscription& subscription) {
  const std::vector<Id> subscribers = subscribers_of(show, subscriber, subscription);
  nodes.insert(subscribers.begin(), subscribers.end());
  // A reserve takes the place of a dead replica, and needs frames that outlive the other.
  needs_three |=
      subscription.priority == Priority::kCarried || (subscription.standby != Id{} && subscribers.size() > 1);
}

std::vector<Id> choose_holders(Node& node, MonoTime now, const NodeConfig& subscriber, Id flow,
                               const Audience& audience, const std::vector<Id>& reach,
                               const std::function<bool(Id)>& has_asked) {
  if (subscriber.role != Role::kRouter) return {subscriber.id};
  const auto is_up = [&](Id router) { return node.link(now, router).up; };
  std::vector<Id> holders;
  std::vector<Id> others;
  for (const Id router : node.show().sites.at(subscriber.site).routers) {
    if (std::ranges::count(reach, router) > 0)
      (audience.nodes.contains(router) ? holders : others).push_back(router);
  }
  // One router alone has nobody to outlive it. Otherwise three share the risk, and the load of carrying.
  if (holders.size() != 1 || audience.needs_three || !is_up(holders.front())) {
    for (std::size_t i = 0; i < others.size() && holders.size() < kLeastHolders; ++i)
      holders.push_back(others[(i + static_cast<std::uint32_t>(flow)) % others.size()]);
  }
  if (std::ranges::any_of(holders, is_up)) return holders;
  // Only one that has lately asked is likely to be there.
  std::erase_if(holders, std::not_fn(has_asked));
  return is_up(subscriber.id) || holders.empty() ? std::vector{subscriber.id} : holders;
}

}  // namespace framelock
