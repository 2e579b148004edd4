#include "impairment/network_model.h"

#include <algorithm>

namespace framelock {

NetworkModel::NetworkModel(const NetworkPlan& plan) {
  for (const LinkSettings& settings : plan.links) {
    // Seeding by name keeps a link's draws the same when others are added to the plan.
    const auto& [from, to, path] = settings.name;
    std::uint64_t seed = Chance::bits_at(plan.seed, static_cast<std::uint64_t>(from));
    seed = Chance::bits_at(Chance::bits_at(seed, static_cast<std::uint64_t>(to)), path);
    links_.try_emplace(settings.name, settings, seed);
  }
  for (const NetworkEvent& event : plan.events) add(event);
}

void NetworkModel::add(const NetworkEvent& event) {
  if (event.kind == NetworkEvent::Kind::kIsolate) isolations_.push_back(event);
  std::map<LinkName, std::shared_ptr<Bottleneck>> bottlenecks;
  for (auto& [name, link] : links_) {
    if (!event.touches(name)) continue;
    auto& bottleneck = bottlenecks[{name.from, event.other ? name.to : NetworkEvent::kAnySite, name.path}];
    if (!bottleneck && event.kind == NetworkEvent::Kind::kLimit) {
      bottleneck = std::make_shared<Bottleneck>(event.mbps, event.queue);
    }
    link.add(event, bottleneck);
  }
}

bool NetworkModel::isolated(MonoTime now, Id from_node, Id to_node) const {
  if (from_node == to_node) return false;
  return std::any_of(isolations_.begin(), isolations_.end(), [&](const NetworkEvent& event) {
    const auto names = [&](Id node) { return std::count(event.nodes.begin(), event.nodes.end(), node) > 0; };
    return in_force(event, now, zero()) && (names(from_node) || (!event.one_way && names(to_node)));
  });
}

LinkModel* NetworkModel::link(const LinkName& name) {
  const auto found = links_.find(name);
  return found == links_.end() ? nullptr : &found->second;
}

}  // namespace framelock
