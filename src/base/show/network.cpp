#include <fmt/core.h>

#include <numeric>

#include "show/draft.h"
#include "show/groups.h"
#include "show/lines.h"

namespace framelock {
namespace {

/// One number for all of `count` paths, or one for each. Empty if it is left out.
std::vector<Setting> for_each_path(const Setting& setting, std::size_t count) {
  std::vector<Setting> items = setting.list();
  if (setting && !setting.is_list()) items.resize(count, setting);
  if (setting && items.size() != count) {
    setting.fail(fmt::format("must be one number, or one for each of the {} paths", count));
  }
  return items;
}

std::vector<Duration> read_delays(const Setting& setting, std::size_t count) {
  std::vector<Duration> delays;
  for (const Setting& item : for_each_path(setting, count))
    delays.push_back(item.milliseconds(0ms, kMaxDelay));
  return delays;
}

std::vector<Path> read_paths(const Setting& setting, Path count) {
  std::vector<Path> paths(setting ? 0 : count);
  std::iota(paths.begin(), paths.end(), 1);
  for (const Setting& item : setting.list()) paths.push_back(static_cast<Path>(item.count(1, count)));
  return paths;
}

/// Where the site's own lines end. For a venue that stands in a hub, that is the hub.
Id place_of(const Show& show, Id site) {
  const std::vector<Id>& gateways = show.sites.at(site).gateways;
  return gateways.empty() ? site : show.nodes.at(gateways.front()).site;
}

std::vector<Id> read_end(const Show& show, const Setting& name) {
  if (name.text() != "*") {
    const Site& site = named(show.sites, name, "venue or hub");
    if (site.part_of != Id{})
      name.fail(
          fmt::format("{} is a group, and uses the links of {}", site.name, show.name_of(site.part_of)));
    if (const Id place = place_of(show, site.id); place != site.id)
      name.fail(fmt::format("{} stands in {}, and uses that hub's links", site.name, show.name_of(place)));
    return {site.id};
  }
  std::vector<Id> sites = show.hub_order;
  sites.insert(sites.end(), show.venue_order.begin(), show.venue_order.end());
  return sites;
}

/// With "*" at one end it is the other site's own line, and with "*" at both it is every site's.
void read_capacity(Show& show, const Setting& link, const std::vector<Setting>& ends,
                   const std::vector<Path>& paths) {
  constexpr double kMostMbps = 1e7;
  const Setting out = link["capacity_mbps"];
  const Setting back = link["return_capacity_mbps"] ? link["return_capacity_mbps"] : out;
  if (!back) return;
  const auto set = [&](Id from, Id to, const Setting& setting) {
    const bool is_line = from == Id{} || to == Id{};
    if (!is_line && !show.usual_delays.contains({from, to}))
      link["between"].fail("no media goes between these two, so they can have no capacity");
    const std::vector<Setting> items = for_each_path(setting, paths.size());
    for (std::size_t i = 0; i < items.size(); ++i)
      show.capacities[{from, to}][paths[i]] = items[i].number(0.01, kMostMbps);
  };
  const auto end = [&](const Setting& name) {
    return name.text() == "*" ? Id{} : read_end(show, name).front();
  };
  const Id second = end(ends[1]);
  for (const Id first : second == Id{} ? read_end(show, ends[0]) : std::vector{end(ends[0])}) {
    set(first, second, out);
    set(second, first, back);
  }
}

void read_backup(Show& show, const Setting& backup, const std::vector<Setting>& ends,
                 const std::vector<Path>& paths) {
  if (!backup.flag(false)) return;
  const std::size_t before = show.backups.size();
  const auto add = [&](Id venue, Id hub) {
    if (std::ranges::count(show.venue_order, venue) == 0 || std::ranges::count(show.hub_order, hub) == 0)
      return;
    for (const Path path : paths) show.backups.emplace(venue, hub, path);
    const auto is_its = [&](const auto& each) {
      return std::get<0>(each) == venue && std::get<1>(each) == hub;
    };
    if (std::ranges::count_if(show.backups, is_its) >= paths_at(show, venue))
      backup.fail(fmt::format("would make a backup of every path from {} to {}", show.name_of(venue),
                              show.name_of(hub)));
  };
  for (const Id first : read_end(show, ends[0])) {
    for (const Id second : read_end(show, ends[1])) {
      add(first, second);
      add(second, first);
    }
  }
  if (show.backups.size() == before)
    backup.fail("needs a path between a venue and a hub that is no backup yet");
}

void read_link(Show& show, const Setting& link) {
  const auto ends = link["between"].list();
  if (ends.size() != 2) link["between"].fail(R"(must name two sites, such as ["v1", "london"])");
  const auto paths_of = [&](const Setting& end) {
    return end.text() == "*" ? show.paths : paths_at(show, read_end(show, end).front());
  };
  const auto paths = read_paths(link["paths"], std::min(paths_of(ends[0]), paths_of(ends[1])));
  const auto out = read_delays(link["delay_ms"], paths.size());
  const auto back = link["return_delay_ms"] ? read_delays(link["return_delay_ms"], paths.size()) : out;
  show.mtu = std::min(show.mtu, link["mtu"].count(kMinMtu, kMaxMtu, kMaxMtu));
  read_capacity(show, link, ends, paths);

  const auto set = [&](Id from, Id to, const std::vector<Duration>& delays) {
    auto* usual = lookup(show.usual_delays, std::pair(from, to));
    for (std::size_t i = 0; usual != nullptr && i < delays.size(); ++i) {
      if (paths[i] < usual->size()) (*usual)[paths[i]] = delays[i];
    }
  };
  const auto seconds = read_end(show, ends[1]);
  for (const Id first : read_end(show, ends[0])) {
    for (const Id second : seconds) {
      set(first, second, out);
      set(second, first, back);
    }
  }
  read_backup(show, link["backup"], ends, paths);
}

void read_venue_paths(Draft& draft, const Setting& venue) {
  Show& show = draft.show;
  const Setting paths = venue["paths"];
  if (!paths) return;
  const Id id = draft.venue(venue["name"]).id;
  if (place_of(show, id) != id) paths.fail("this venue stands in a hub, and has that hub's paths");
  const auto count = static_cast<std::size_t>(paths.count(1, show.paths));
  for (const Id hub : show.hub_order) {
    for (const std::pair<Id, Id>& way : {std::pair(id, hub), std::pair(hub, id)})
      show.usual_delays.at(way).resize(count + 1);
  }
}

/// Packets keep their size when the link that set it is mended or leaves, since every node would restart.
void keep_mtu(Draft& draft, int stated, int usual) {
  const KeptDefaults& pinned = draft.pins.defaults;
  Show& show = draft.show;
  if (pinned.link_mtu != 0 && pinned.stated_mtu == stated) show.mtu = std::min(show.mtu, pinned.link_mtu);
  if (show.mtu == usual) return;
  draft.defaults.link_mtu = show.mtu;
  draft.defaults.stated_mtu = stated;
}

}  // namespace

void read_dscp(Show& show, const Setting& network) {
  constexpr int kHighest = 63;
  std::vector<int> marks{network["lan_dscp"].count(0, kHighest, 0)};
  for (const Setting& item : for_each_path(network["dscp"], show.paths))
    marks.push_back(item.count(0, kHighest));
  for (auto& [id, node] : show.nodes) {
    for (std::size_t path = 0; path < std::min(marks.size(), node.paths.size()); ++path)
      node.paths[path].dscp = marks[path];
  }
}

void read_network(Draft& draft, const Setting& file) {
  Show& show = draft.show;
  const Setting network = file["network"];
  show.paths = static_cast<Path>(network["paths"].count(1, kMaxPaths, show.paths));
  show.mtu = network["mtu"].count(kMinMtu, kMaxMtu, show.mtu);
  show.protection = network["protection"].choice<Protection>(
      {{"duplicate", Protection::kDuplicate}, {"coded", Protection::kCoded}}, show.protection);

  std::vector<Duration> delays = read_delays(network["delay_ms"], show.paths);
  delays.resize(show.paths, kGuessedDelay);
  delays.insert(delays.begin(), 0ms);
  // Venues never talk to each other, so only pairs with a hub have a link.
  for (const Id hub : show.hub_order) {
    for (const auto& [id, site] : show.sites) {
      if (id != hub) show.usual_delays[{hub, id}] = show.usual_delays[{id, hub}] = delays;
    }
  }
  for (const Setting& venue : file["venue"].list()) read_venue_paths(draft, venue);
  const int usual_mtu = show.mtu;
  for (const Setting& link : file["link"].list()) read_link(show, link);
  keep_mtu(draft, network["mtu"] ? usual_mtu : 0, usual_mtu);
  for (const Id venue : with_groups(show, show.venue_order)) {
    if (place_of(show, venue) != venue) borrow_usual_delays(show, show.sites.at(venue));
  }
}

void borrow_usual_delays(Show& show, const Site& venue) {
  for (const Id hub : show.hub_order) {
    const auto borrow = [&](std::pair<Id, Id> way, const auto& way_of) {
      std::vector<Duration> longest(paths_at(show, place_of(show, venue.id)) + std::size_t{1});
      for (const Id gateway : venue.gateways) {
        if (const auto* delays = lookup(show.usual_delays, way_of(show.nodes.at(gateway).site)))
          std::ranges::transform(longest, *delays, longest.begin(), std::ranges::max);
      }
      show.usual_delays[way] = std::move(longest);
    };
    borrow({venue.id, hub}, [&](Id site) { return std::pair(site, hub); });
    borrow({hub, venue.id}, [&](Id site) { return std::pair(hub, site); });
  }
}

}  // namespace framelock
