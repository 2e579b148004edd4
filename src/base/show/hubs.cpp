#include <fmt/core.h>

#include <algorithm>

#include "show/draft.h"
#include "show/placing/placement.h"

namespace framelock {
namespace {

NodeConfig& add_site_node(Draft& draft, const Site& site, const std::string& first_name, Role role,
                          const Setting& table, std::size_t number) {
  const std::string fallback = role == Role::kRouter ? fmt::format("r{}", number)
                               : number == 1         ? std::string(role_name(role))
                                                     : fmt::format("{}{}", role_name(role), number);
  const std::string part = "/" + table["name"].name(fallback);
  return draft.add_node(draft.claim(site.name + part, first_name + part, table["name"]), site.name + part,
                        role, site.id, table);
}

void pair_receivers(Draft& draft, const Site& site, const std::string& first_name) {
  for (const Id id : site.receivers) {
    const Setting name = draft.node_tables.at(id)["twin_of"];
    if (!name) continue;
    NodeConfig& second = draft.show.nodes.at(id);
    const auto earlier = std::ranges::find(site.receivers, id_of(first_name + "/" + name.name()));
    if (earlier >= std::ranges::find(site.receivers, id))
      name.fail(fmt::format("must name a receiver that {} lists before this one", site.name));
    NodeConfig& first = draft.show.nodes.at(*earlier);
    if (first.has_twin())
      name.fail(fmt::format("{} is already the twin of {}", first.name, draft.show.name_of(first.twin)));
    first.twin = id;
    second.twin = first.id;
    second.is_second_twin = true;
  }
}

void read_hub(Draft& draft, const Setting& table, const std::filesystem::path& stores) {
  Show& show = draft.show;
  const std::string name = table["name"].name();
  const Id id = draft.claim(name, table["name"]);
  Site& hub = show.sites[id] = {.id = id, .name = name};
  show.hub_order.push_back(id);

  for (const Setting& router : table["router"].list()) {
    NodeConfig& node = add_site_node(draft, hub, name, Role::kRouter, router, hub.routers.size() + 1);
    node.store = router["store"] ? router["store"].path() : stores / node.name;
    node.timekeeper = router["timekeeper"].flag(false);
    hub.routers.push_back(node.id);
  }
  read_receivers(draft, table, name, hub);
  for (const Setting& desk : table["desk"].list()) {
    NodeConfig& node = add_site_node(draft, hub, name, Role::kDesk, desk, hub.desks.size() + 1);
    node.store = desk["store"] ? desk["store"].path() : stores / node.name;
    hub.desks.push_back(node.id);
  }
  if (table["routers"]) table["routers"].fail("give each router a [[hub.router]] table, with its address");
}

}  // namespace

/// Routers that hold a production come first, since the others may be switched off. But wherever there are
/// three hubs, it takes one from each in turn, which leaves none with a majority.
/// The last two go by their place in the file, since a production may be moving to routers that are not up.
void choose_timekeepers(Draft& draft, const Setting& hubs) {
  Show& show = draft.show;
  const auto named =
      std::ranges::count_if(show.nodes, [](const auto& node) { return node.second.timekeeper; });
  if (named > kMaxTimekeepers)
    hubs.fail(fmt::format("{} routers are timekeepers, and the limit is {}", named, kMaxTimekeepers));
  if (named > 0) return;

  const auto has_routers = [&](Id hub) { return !show.sites.at(hub).routers.empty(); };
  const bool spreads = std::ranges::count_if(show.hub_order, has_routers) >= 3;
  const auto is_idle = [&](Id router) { return !holds_production(show, router); };
  std::multimap<std::tuple<bool, std::size_t, bool>, Id> by_rank;
  std::multimap<std::size_t, Id> by_place;
  for (const Id hub : show.hub_order) {
    std::size_t rank = 0;
    std::vector<Id> routers = show.sites.at(hub).routers;
    std::erase_if(routers, [&](Id router) {
      return draft.node_tables.at(router)["timekeeper"] || show.nodes.at(router).is_drained;
    });
    for (std::size_t place = 0; place < routers.size(); ++place) by_place.emplace(place, routers[place]);
    std::ranges::stable_sort(routers, {}, is_idle);
    for (const Id router : routers) {
      by_rank.emplace(std::tuple(!spreads && is_idle(router), rank++, is_idle(router)), router);
    }
  }
  if (by_rank.empty()) hubs.fail("a show needs a [[hub.router]] that may keep the time");
  std::set<Id> chosen;
  const auto fill = [&](const auto& candidates, int most) {
    for (const auto& [rank, router] : candidates) {
      if (std::ssize(chosen) < most) chosen.insert(router);
    }
  };
  fill(by_rank, kMaxTimekeepers / 2 + 1);
  fill(by_place, kMaxTimekeepers);
  for (const Id router : chosen) show.nodes.at(router).timekeeper = true;
}

void read_receivers(Draft& draft, const Setting& table, const std::string& first_name, Site& site) {
  for (const Setting& receiver : table["receiver"].list()) {
    site.receivers.push_back(
        add_site_node(draft, site, first_name, Role::kReceiver, receiver, site.receivers.size() + 1).id);
  }
  pair_receivers(draft, site, first_name);
}

void read_hubs(Draft& draft, const Setting& file) {
  const std::filesystem::path stores = file["stores"].path("stores");
  const auto tables = file["hub"].list();
  if (tables.empty()) file["hub"].fail("a show needs at least one [[hub]]");
  if (tables.size() > kMaxHubs)
    tables[kMaxHubs].fail(fmt::format("a show may have at most {} hubs", kMaxHubs));
  for (const Setting& table : tables) read_hub(draft, table, stores);
}

}  // namespace framelock
