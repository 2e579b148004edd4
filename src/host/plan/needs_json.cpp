#include "plan/needs_json.h"
#include "plan/bursts.h"

#include <cmath>

#include "plan/budget.h"
#include "plan/machines.h"
#include "plan/ports.h"

namespace framelock {
namespace {

using Json = nlohmann::ordered_json;

/// Rounded up, since these are for ordering by.
std::int64_t whole(double mbps) { return std::llround(std::ceil(mbps)); }

Json production_json(const Show& show, const Production& production) {
  const Budget budget = budget_of(show, production);
  Json json = {{"name", production.name},
               {"routers", Json::array()},
               {"delay_ms", to_ms(production.final_delay())},
               {"farthest_venue", show.name_of(budget.farthest_venue)},
               {"in_hand_ms", std::floor(to_ms(budget.in_hand))},
               {"lead_ms", std::ceil(to_ms(budget.lead))},
               {"playout", Json::array()},
               {"cut_on_sight", Json::array()}};
  for (const Id router : production.routers) json["routers"].push_back(show.name_of(router));
  for (const auto& [receiver, time] : playout_times(show, production))
    json["playout"].push_back({{"receiver", receiver}, {"ms", to_ms(time)}});
  for (const Id hub : show.hub_order) {
    if (show.sites.at(hub).desks.empty()) continue;
    json["cut_on_sight"].push_back(
        {{"hub", show.name_of(hub)}, {"ms", std::ceil(to_ms(delay_to_cut_on_sight(show, production, hub)))}});
  }
  return json;
}

Json paths_json(const Show& show, const TrafficRange& traffic, Line line) {
  Json paths = Json::array();
  const auto* capacities = lookup(show.capacities, line);
  for (Path path = 1; path <= show.paths; ++path) {
    const double* capacity = capacities != nullptr ? lookup(*capacities, path) : nullptr;
    paths.push_back({{"path", path},
                     {"usual_mbps", whole(traffic.usual.mbps(line, path))},
                     {"worst_mbps", whole(traffic.worst.mbps(line, path))},
                     {"capacity_mbps", capacity != nullptr ? Json(*capacity) : Json()}});
    if (line.second == Id{})
      paths.back()["burst_bytes"] = whole(burst_bytes(show, traffic, line.first, path));
  }
  return paths;
}

Json node_json(const Show& show, const NodeConfig& node, const MachineSize& machine) {
  Json ports = Json::array();
  for (const PortUse& use : ports_of(show, node)) {
    ports.push_back({{"purpose", use.purpose},
                     {"direction", use.is_outgoing ? "out" : "in"},
                     {"protocol", use.protocol},
                     {"address", use.first.ip_string()},
                     {"first_port", use.first.port},
                     {"last_port", use.first.port + use.count - 1}});
    if (!use.stream.empty()) ports.back()["stream"] = use.stream;
  }
  return {{"name", node.name},
          {"role", role_name(node.role)},
          {"site", show.name_of(node.site)},
          {"workers", node.workers},
          {"timekeeper", node.timekeeper},
          {"estimate",
           {{"busy_cores", std::round(machine.busy_cores * 100) / 100},
            {"usual_cores", machine.usual_cores},
            {"worst_cores", machine.worst_cores},
            {"memory_gb", machine.memory_gb},
            {"lan_in_mbps", whole(machine.lan.in_mbps)},
            {"lan_out_mbps", whole(machine.lan.out_mbps)}}},
          {"ports", ports}};
}

}  // namespace

Json needs_json(const Show& show) {
  const TrafficRange traffic = traffic_range(show);
  Json json = {{"show", show.name},
               {"productions", Json::array()},
               {"sites", Json::array()},
               {"links", Json::array()},
               {"nodes", Json::array()}};
  for (const Id id : show.production_order)
    json["productions"].push_back(production_json(show, show.productions.at(id)));
  std::vector<Id> sites = show.venue_order;
  sites.insert(sites.end(), show.hub_order.begin(), show.hub_order.end());
  for (const Id site : sites) {
    json["sites"].push_back({{"name", show.name_of(site)},
                             {"in", paths_json(show, traffic, {Id{}, site})},
                             {"out", paths_json(show, traffic, {site, Id{}})}});
    for (const Id hub : show.hub_order) {
      if (!traffic.worst.lines.contains({site, hub})) continue;
      json["links"].push_back({{"from", show.name_of(site)},
                               {"to", show.name_of(hub)},
                               {"paths", paths_json(show, traffic, {site, hub})}});
    }
  }
  const std::map<Id, MachineSize> machines = estimate_machines(show, traffic);
  for (const Id id : show.node_order)
    json["nodes"].push_back(node_json(show, show.nodes.at(id), machines.at(id)));
  return json;
}

}  // namespace framelock
