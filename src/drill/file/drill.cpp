#include "drill/file/drill.h"

#include <fmt/core.h>

namespace framelock::drill {

std::string numbered(std::string_view owner, std::string_view stem, int number) {
  return fmt::format("{}/{}{}", owner, stem, number);
}

const SiteSpec& Drill::site_of(const NodeConfig& node) const {
  return *find_named(node.role == Role::kVenue ? venues : hubs, node.name.substr(0, node.name.find('/')));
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

std::vector<std::string> Drill::receivers_at(const SiteSpec& hub) const {
  const bool is_used = std::ranges::any_of(productions, [&](const ProductionSpec& spec) {
    return std::ranges::count(spec.deliver, hub.name) > 0;
  });
  std::vector names{hub.name + "/receiver", hub.name + "/receiver2"};
  names.resize(is_used ? hub.receivers : 0);
  return names;
}

std::vector<std::string> Drill::nodes_named(std::string_view wanted) const {
  if (const SiteSpec* venue = find_named(venues, wanted.substr(0, wanted.find('/')))) {
    std::vector gateways{venue->name};
    if (venue->gateways == 2) gateways = {numbered(venue->name, "g", 1), numbered(venue->name, "g", 2)};
    std::erase_if(gateways, [&](const std::string& node) { return wanted != venue->name && node != wanted; });
    return gateways;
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
