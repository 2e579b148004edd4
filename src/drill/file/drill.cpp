#include "drill/file/drill.h"

#include <fmt/core.h>

namespace framelock::drill {

std::string numbered(std::string_view owner, std::string_view stem, int number) {
  return fmt::format("{}/{}{}", owner, stem, number);
}

Range<Duration> life_of_site(const std::vector<Event>& events, std::string_view name) {
  Range<Duration> life = kAlways;
  for (const Event& event : events) {
    if (event.site != name) continue;
    adds_site(event.kind) ? life.low = event.at + kTimeToStart : life.high = event.at;
  }
  return life;
}

Range<Duration> life_of_production(const std::vector<Event>& events, std::string_view name) {
  Range<Duration> life = kAlways;
  for (const Event& event : events) {
    if (event.kind == EventKind::kAddProduction && event.production == name)
      life.low = event.at + kTimeToStart;
    if (event.kind == EventKind::kRemoveProduction && event.production == name) life.high = event.at;
  }
  return life;
}

const SiteSpec& Drill::site_of(const NodeConfig& node) const {
  const std::string name = node.name.substr(0, node.name.find('/'));
  const std::vector<SiteSpec>& sites = std::ranges::count(venues, name, &SiteSpec::name) > 0 ? venues : hubs;
  return *std::ranges::find(sites, name, &SiteSpec::name);
}

const HostSpec* Drill::host_of(std::string_view node) const {
  const auto host = std::ranges::find_if(
      hosts, [&](const HostSpec& each) { return std::ranges::count(each.nodes, node) > 0; });
  return host != hosts.end() ? &*host : nullptr;
}

Duration Drill::longest_overstay() const {
  const auto [shortest, longest] = std::ranges::minmax(productions, {}, &ProductionSpec::delay);
  return longest.delay - shortest.delay;
}

std::string Drill::place_of(std::string_view node) const {
  const std::string_view owner = node.substr(0, node.find('/'));
  const SiteSpec* venue = find_named(venues, owner);
  return venue != nullptr && !venue->hub.empty() ? venue->hub : std::string(owner);
}

std::vector<std::string> Drill::nodes_at(const SiteSpec& site) const {
  std::vector<std::string> nodes = nodes_named(site.name);
  if (site.gateways == 0) nodes.push_back(site.name + "/desk");
  std::ranges::copy(receivers_at(site), std::back_inserter(nodes));
  return nodes;
}

std::vector<std::string> Drill::all_nodes() const {
  std::vector<std::string> nodes;
  for (const auto* sites : {&venues, &hubs}) {
    for (const SiteSpec& site : *sites) std::ranges::copy(nodes_at(site), std::back_inserter(nodes));
  }
  return nodes;
}

std::vector<std::string> Drill::receivers_at(const SiteSpec& site) const {
  const bool is_used =
      !site.returns.empty() || std::ranges::any_of(productions, [&](const ProductionSpec& spec) {
        return std::ranges::count(spec.deliver, site.name) > 0;
      });
  std::vector names{site.name + "/receiver", site.name + "/receiver2"};
  names.resize(is_used ? site.receivers : 0);
  return names;
}

std::vector<std::string> Drill::nodes_named(std::string_view wanted) const {
  if (const HostSpec* host = find_named(hosts, wanted)) return host->nodes;
  if (const SiteSpec* venue = find_named(venues, wanted.substr(0, wanted.find('/')))) {
    std::vector nodes{venue->name};
    if (venue->gateways == 2) nodes = {numbered(venue->name, "g", 1), numbered(venue->name, "g", 2)};
    if (wanted == venue->name) return nodes;
    std::ranges::copy(receivers_at(*venue), std::back_inserter(nodes));
    std::erase_if(nodes, [&](const std::string& node) { return node != wanted; });
    return nodes;
  }
  const SiteSpec* hub = find_named(hubs, wanted.substr(0, wanted.find('/')));
  if (hub == nullptr) return {};
  std::vector<std::string> nodes;
  for (int number = 1; number <= hub->routers; ++number) nodes.push_back(numbered(hub->name, "r", number));
  if (wanted == hub->name) return nodes;
  nodes.push_back(hub->name + "/desk");
  std::ranges::copy(receivers_at(*hub), std::back_inserter(nodes));
  std::erase_if(nodes, [&](const std::string& node) { return node != wanted; });
  return nodes;
}

}  // namespace framelock::drill
