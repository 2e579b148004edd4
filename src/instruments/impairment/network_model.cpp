#include "impairment/network_model.h"

#include <algorithm>

namespace framelock {
namespace {

/// Seeding by name keeps a link's draws the same when others are added to the plan.
std::uint64_t seed_of(std::uint64_t seed, const LinkName& link) {
  seed = Chance::bits_at(seed, static_cast<std::uint64_t>(link.from));
  return Chance::bits_at(Chance::bits_at(seed, static_cast<std::uint64_t>(link.to)), link.path);
}

}  // namespace

NetworkModel::NetworkModel(const NetworkPlan& plan, FindShared find_shared)
    : find_shared_(std::move(find_shared)), seed_(plan.seed) {
  for (const LinkSettings& settings : plan.links) last_path_ = std::max(last_path_, settings.name.path);
  for (const LinkSettings& settings : plan.links) {
    const std::uint64_t seed = seed_of(plan.seed, settings.name);
    links_.try_emplace(settings.name, settings, seed,
                       RouteTrouble(plan.trouble, plan.seed, settings.name, last_path_), shared(seed));
  }
  for (const NetworkEvent& event : plan.events) add(event);
}

void NetworkModel::add(const NetworkEvent& event) {
  ++events_added_;
  if (event.kind == NetworkEvent::Kind::kIsolate) return isolations_.push_back(event);
  add_to_links(event);
  for (const Id node : event.nodes) add_to_ports(event, node);
}

std::shared_ptr<Bottleneck> NetworkModel::make_bottleneck(const NetworkEvent& event,
                                                          std::uint64_t place) const {
  if (event.kind != NetworkEvent::Kind::kLimit) return nullptr;
  return std::make_shared<Bottleneck>(event, shared(Chance::bits_at(place, events_added_)));
}

void NetworkModel::add_to_links(const NetworkEvent& event) {
  std::map<LinkName, std::shared_ptr<Bottleneck>> bottlenecks;
  for (auto& [name, link] : links_) {
    if (!event.touches(name)) continue;
    const LinkName place{name.from, event.other ? name.to : NetworkEvent::kAnySite, name.path};
    auto& bottleneck = bottlenecks[place];
    if (!bottleneck) bottleneck = make_bottleneck(event, seed_of(seed_, place));
    link.add(event, bottleneck);
  }
}

void NetworkModel::add_to_ports(const NetworkEvent& event, Id node) {
  const std::uint64_t node_seed = Chance::bits_at(~seed_, static_cast<std::uint64_t>(node));
  const auto bottleneck = make_bottleneck(event, node_seed);
  for (Path path = kLan; path <= last_path_; ++path) {
    for (const Direction direction : {Direction::kOut, Direction::kIn}) {
      if (!event.touches(path, direction)) continue;
      const std::uint64_t seed =
          Chance::bits_at(Chance::bits_at(node_seed, path), static_cast<std::uint64_t>(direction));
      ports_.try_emplace({node, path, direction}, seed, shared(seed))
          .first->second.model.add(event, bottleneck);
    }
  }
}

Passage NetworkModel::passage(MonoTime now, Id from_node, Id to_node, Path path, LinkModel* link) {
  if (from_node == to_node) return {now, zero(), nullptr, link, nullptr};
  if (isolated(now, from_node, to_node)) return Passage::isolated();
  const auto port = [&](Id node, Direction direction) {
    const auto found = ports_.find({node, path, direction});
    return found == ports_.end() ? nullptr : &found->second;
  };
  return {now, zero(), port(from_node, Direction::kOut), link, port(to_node, Direction::kIn)};
}

bool NetworkModel::isolated(MonoTime now, Id from_node, Id to_node) const {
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
