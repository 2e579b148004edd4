#include "drill/plan/network.h"

#include <fmt/core.h>

#include "drill/file/dice.h"

namespace framelock::drill {
namespace {

bool leads(const Links& links, std::string_view from, std::string_view to) {
  return (links.first == kAnySite || links.first == from) && (links.second == kAnySite || links.second == to);
}

void override_link(const LinkSpec& spec, Dice& dice, LinkSettings& out, LinkSettings& back) {
  if (spec.delay) out.delay = back.delay = dice.within(*spec.delay);
  if (spec.return_delay) back.delay = dice.within(*spec.return_delay);
  for (LinkSettings* way : {&out, &back}) {
    way->jitter = spec.jitter.value_or(way->jitter);
    way->loss = spec.loss.value_or(way->loss);
    way->loss_burst = spec.loss_burst.value_or(way->loss_burst);
    way->mtu = spec.mtu.value_or(way->mtu);
  }
}

void add_pair(const Drill& drill, const std::string& site, const std::string& hub, NetworkPlan& plan) {
  const NetworkSpec& network = drill.network;
  for (int number = 1; number <= network.paths; ++number) {
    const auto path = static_cast<Path>(number);
    Dice dice(drill.seed, fmt::format("{}/{}/{}", site, hub, number));
    LinkSettings out{{id_of(site), id_of(hub), path},
                     dice.within(network.delay),
                     network.jitter,
                     network.loss,
                     network.loss_burst,
                     static_cast<std::size_t>(network.mtu)};
    LinkSettings back = out;
    std::swap(back.name.from, back.name.to);
    for (const LinkSpec& spec : drill.links) {
      if (std::ranges::count(spec.links.paths, number) == 0) continue;
      if (leads(spec.links, site, hub)) {
        override_link(spec, dice, out, back);
      } else if (leads(spec.links, hub, site)) {
        override_link(spec, dice, back, out);
      }
    }
    plan.links.insert(plan.links.end(), {out, back});
  }
}

std::optional<NetworkEvent> network_event(const Event& event) {
  using Kind = NetworkEvent::Kind;
  static const std::map<EventKind, Kind> kKinds{
      {EventKind::kJitter, Kind::kJitter},       {EventKind::kDelay, Kind::kDelay},
      {EventKind::kLoss, Kind::kLoss},           {EventKind::kCut, Kind::kCut},
      {EventKind::kDuplicate, Kind::kDuplicate}, {EventKind::kCorrupt, Kind::kCorrupt},
      {EventKind::kLimit, Kind::kLimit},         {EventKind::kIsolate, Kind::kIsolate}};
  const Kind* kind = lookup(kKinds, event.kind);
  if (kind == nullptr) return std::nullopt;
  NetworkEvent planned{
      .kind = *kind,
      .at = event.at,
      .lasts = event.lasts.value_or(Duration::max()),
      .site = event.links.first == kAnySite ? NetworkEvent::kAnySite : id_of(event.links.first),
      .paths = {event.links.paths.begin(), event.links.paths.end()},
      .one_way = event.one_way,
      .extra = event.amount,
      .share = event.share,
      .loss_burst = event.loss_burst,
      .mbps = event.mbps,
      .queue = event.amount,
      .inbound = event.inbound,
      .burst_bytes = event.burst_bytes,
      .bit_errors = event.bit_errors};
  if (event.links.second != kAnySite) planned.other = id_of(event.links.second);
  for (const std::string& node : event.nodes) planned.nodes.push_back(id_of(node));
  return planned;
}

}  // namespace

NetworkPlan plan_network(const Drill& drill) {
  NetworkPlan plan{.seed = drill.seed, .trouble = drill.network.trouble};
  for (auto hub = drill.hubs.begin(); hub != drill.hubs.end(); ++hub) {
    for (const SiteSpec& venue : drill.venues) {
      if (venue.hub.empty()) add_pair(drill, venue.name, hub->name, plan);
    }
    for (auto other = drill.hubs.begin(); other != hub; ++other)
      add_pair(drill, other->name, hub->name, plan);
  }
  for (const Event& event : drill.events) {
    if (auto planned = network_event(event)) plan.events.push_back(std::move(*planned));
  }
  return plan;
}

}  // namespace framelock::drill
