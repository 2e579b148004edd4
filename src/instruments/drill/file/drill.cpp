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

std::vector<std::string> SiteSpec::gateways_of(int group) const {
  const std::string alone = group == 1 ? name : numbered(name, "group", group);
  // The venue's name stands for all its gateways, so among groups the first needs one of its own.
  if (gateways == 1) return {group == 1 && groups > 1 ? name + "/g1" : alone};
  const std::string prefix = alone + (group == 1 ? "/g" : "-g");
  return {prefix + "1", prefix + "2"};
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
  std::vector<std::string> names;
  for (int number = 1; is_used && number <= site.receivers * site.receiver_sets; ++number)
    names.push_back(number == 1 ? site.name + "/receiver" : numbered(site.name, "receiver", number));
  return names;
}

std::vector<std::string> Drill::nodes_named(std::string_view wanted) const {
  if (const HostSpec* host = find_named(hosts, wanted)) return host->nodes;
  if (const SiteSpec* venue = find_named(venues, wanted.substr(0, wanted.find('/')))) {
    std::vector<std::string> nodes;
    for (int group = 1; group <= venue->groups; ++group)
      std::ranges::copy(venue->gateways_of(group), std::back_inserter(nodes));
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
