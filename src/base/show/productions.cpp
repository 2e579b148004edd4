#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "show/cascade.h"
#include "show/changes/kept_defaults.h"
#include "show/draft.h"
#include "show/groups.h"
#include "show/placing/carriers.h"
#include "show/placing/dealer.h"
#include "show/placing/placement.h"
#include "show/placing/seats.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

constexpr Duration kLeastDelay = 1ms;

void add_once(std::vector<Id>& ids, Id id) {
  if (std::ranges::count(ids, id) == 0) ids.push_back(id);
}

/// A site stands for any one of its receivers, as for `dealt_receivers`.
std::vector<Id> read_deliver(const Draft& draft, const Setting& deliver, const Site& home) {
  const Show& show = draft.show;
  std::vector<Id> receivers;
  const auto add_site = [&](const Site& site, const Setting& place, bool is_dealt = false) {
    if (site.receivers.empty())
      place.fail(fmt::format("{} has no [[{}.receiver]] to deliver to", site.name,
                             site.gateways.empty() ? "hub" : "venue"));
    for (const Id receiver : is_dealt ? std::vector{site.id} : site.receivers) add_once(receivers, receiver);
  };
  if (!deliver) add_site(home, deliver);
  for (const Setting& name : deliver.list()) {
    const std::string text = name.text();
    const Site* const site = lookup_named(show.sites, text.substr(0, text.find('/')));
    if (text.find('/') == std::string::npos) {
      add_site(named(show.sites, name, "hub or venue"), name);
    } else if (site != nullptr && text == site->name + "/any" && lookup_named(show.nodes, text) == nullptr) {
      add_site(*site, name, true);
    } else if (const NodeConfig& node = named(show.nodes, name, "receiver"); node.role == Role::kReceiver) {
      for (const Id receiver : node.with_twin()) add_once(receivers, receiver);
    } else {
      name.fail(fmt::format("\"{}\" is a {}, not a receiver", node.name, role_name(node.role)));
    }
  }
  if (receivers.empty()) deliver.fail("must name a hub, a venue or a receiver");
  return receivers;
}

std::vector<Id> read_venue_list(const Draft& draft, const Setting& names) {
  if (!names) return draft.show.venue_order;
  std::vector<Id> venues;
  for (const Setting& name : names.list()) add_once(venues, draft.venue(name).id);
  return venues;
}

Id read_usable_camera(const Show& show, const Production& production, const Setting& name) {
  const Camera& camera = named(show.cameras, name, "camera");
  if (const auto bar = why_unusable(show, production, camera)) name.fail(*bar);
  return camera.id;
}

std::vector<Id> read_carried(const Draft& draft, const Production& production, const Setting& carry) {
  std::set<Id> cameras;
  std::set<Id> venues;
  if (carry.is_list()) {
    for (const Setting& name : carry.list()) {
      if (name.text().find('/') != std::string::npos) {
        cameras.insert(read_usable_camera(draft.show, production, name));
      } else if (const Id venue = draft.venue(name).id; std::ranges::count(production.venues, venue) > 0) {
        venues.insert(venue);
      } else {
        name.fail(fmt::format("\"{}\" is not one of the venues of {}", name.text(), production.name));
      }
    }
  } else if (carry.choice<bool>({{"needed", false}, {"all", true}}, false)) {
    venues.insert(production.venues.begin(), production.venues.end());
  }
  std::vector<Id> carried;
  for (const Id venue : production.venues) {
    for (const Id camera : draft.show.sites.at(venue).cameras) {
      if (venues.contains(venue_of(draft.show, venue)) || cameras.contains(camera)) carried.push_back(camera);
    }
  }
  return carried;
}

Id read_router(const Show& show, const Setting& name) {
  const NodeConfig& node = named(show.nodes, name, "router");
  if (node.role != Role::kRouter)
    name.fail(fmt::format("\"{}\" is a {}, not a router", node.name, role_name(node.role)));
  return node.id;
}

template <std::size_t kCount>
std::array<Id, kCount> read_routers(const Show& show, const Setting& names) {
  const auto items = names.list();
  if (items.size() != kCount) names.fail(fmt::format("must name {} routers", kCount));
  std::array<Id, kCount> routers{};
  for (std::size_t i = 0; i < kCount; ++i) {
    const Id router = read_router(show, items[i]);
    if (std::ranges::count(routers, router) > 0)
      items[i].fail(fmt::format("\"{}\" is named twice", show.name_of(router)));
    routers[i] = router;
  }
  return routers;
}

/// By default, the other routers of the seats' hubs.
std::vector<Id> read_spares(const Show& show, const Setting& names, const std::array<Id, 3>& seated) {
  std::vector<Id> spares;
  for (const Setting& name : names.list()) add_once(spares, read_router(show, name));
  if (!names) {
    for (const Id seat : seated) {
      for (const Id router : show.sites.at(show.nodes.at(seat).site).routers) add_once(spares, router);
    }
  }
  std::erase_if(spares, [&](Id router) {
    return std::ranges::count(seated, router) > 0 || show.nodes.at(router).is_drained;
  });
  return spares;
}

/// A hub stands for all its routers.
std::vector<Id> read_carriers(const Draft& draft, const Setting& names) {
  std::vector<Id> carriers;
  for (const Setting& name : names.list()) {
    if (name.text().find('/') != std::string::npos) {
      add_once(carriers, read_router(draft.show, name));
    } else {
      for (const Id router : draft.hub(name).routers) add_once(carriers, router);
    }
  }
  if (names && carriers.size() < 2) names.fail("must name two routers or more, or a hub that has them");
  return carriers;
}

/// Fills `production.routers`, and returns what they survive.
Survive read_placement(const Draft& draft, const Setting& table, const std::vector<Id>& receivers,
                       RouterPlacement& placement, Production& production) {
  const Show& show = draft.show;
  const Setting given = table["routers"];
  const std::array<Id, 3> kept = still_routers(show, lookup(draft.pins.routers, production.id));
  std::set<Id> hubs;
  if (given) {
    production.routers = read_routers<3>(show, given);
    for (const Id router : production.routers) hubs.insert(show.nodes.at(router).site);
  } else {
    for (const Id hub : show.hub_order) {
      if (!show.sites.at(hub).routers.empty()) hubs.insert(hub);
    }
  }
  // A third hub does not move a production that was placed in one.
  const bool spreads = hubs.size() >= 3 && (given || !share_a_hub(show, kept));
  const auto survive = table["survive"].choice<Survive>(
      {{"hub", Survive::kHub}, {"router", Survive::kRouter}}, spreads ? Survive::kHub : Survive::kRouter);
  if (survive == Survive::kHub && hubs.size() < 3) {
    table["survive"].fail(fmt::format("surviving a hub needs routers in three hubs, not {}", hubs.size()));
  }
  if (!given) {
    std::vector<Id> delivery_hubs;
    for (const Id to : receivers)
      add_once(delivery_hubs, show.sites.contains(to) ? to : show.nodes.at(to).site);
    const auto routers = placement.choose(survive, production.hub, delivery_hubs, kept);
    if (!routers) {
      table["hub"].fail(fmt::format("{} needs {} in its home hub, {}", production.name,
                                    survive == Survive::kHub ? "a router" : "three routers",
                                    show.name_of(production.hub)));
    }
    production.routers = *routers;
  }
  placement.member(survive, production.routers);
  production.wanted = production.routers;
  production.are_spares_named = static_cast<bool>(table["spares"]);
  production.carriers = read_carriers(draft, table["carriers"]);
  production.slack += way_to_carriers(show, production);
  if (survive == Survive::kHub && table["survive"] && table["carriers"] &&
      carriers_at(show, production, show.nodes.at(production.carriers[0]).site) == production.carriers)
    table["carriers"].fail("surviving a hub needs carriers in two hubs");
  return survive;
}

Delivery read_delivery(const Show& show, const Setting& windows, const Output& output, Id receiver) {
  const Id site = show.nodes.at(receiver).site;
  const Setting window = windows.is_table() ? windows[show.sites.at(site).name] : windows;
  return {.receiver = receiver,
          .window = window.milliseconds(200us, kMaxDelay, default_window(show, output, site)),
          .is_window_set = static_cast<bool>(window)};
}

Output read_output(Draft& draft, const NamedEntry& entry, const Setting& shared, const Production& production,
                   Survive survive, const std::vector<Id>& receivers) {
  const Show& show = draft.show;
  const Setting& table = entry.table;
  const std::string first_name = entry.first_name(production.name);
  Output output{.id = draft.claim(entry.name, first_name, entry.named_at),
                .name = entry.name,
                .production = production.id,
                .first_name = first_name};

  const auto layers = static_cast<std::size_t>(
      table["layers"].count(1, kMaxLayers, shared["layers"].count(1, kMaxLayers, 1)));
  for (const Setting& name : table["initial"].list())
    output.initial.push_back(read_usable_camera(show, production, name));
  if (table["initial"] && output.initial.size() != layers) {
    table["initial"].fail(
        fmt::format("must name one camera for each layer, and {} has {}", output.name, layers));
  }
  output.initial.resize(layers);

  if (table["replicas"]) draft.placed_by_name.insert(output.id);
  output.replicas = table["replicas"] ? read_routers<2>(show, table["replicas"])
                                      : first_replicas(draft, survive, production, first_name);
  for (const Id replica : output.replicas) {
    if (std::ranges::count(carriers_of(production), replica) > 0) continue;
    table["replicas"].fail(fmt::format("\"{}\" is not one of the {} of {}", show.name_of(replica),
                                       production.carriers.empty() ? "three routers" : "carriers",
                                       production.name));
  }

  const bool is_on_air_by_default = !draft.naming_on_air.contains(production.id) &&
                                    !draft.defaults.productions.at(production.id).is_off_air;
  output.is_on_air = table["on_air"].flag(shared["on_air"].flag(is_on_air_by_default));
  const std::vector<Id> deliver =
      table["deliver"] ? read_deliver(draft, table["deliver"], show.sites.at(production.hub)) : receivers;
  for (const Id receiver : dealt_receivers(draft, output.id, deliver)) {
    output.deliveries.push_back(read_delivery(show, shared["window_ms"], output, receiver));
  }
  read_rtp_outputs(draft, table, shared, output);
  read_output_sound(draft, table, shared, production.venues, output);
  const auto suits = [&](const auto& camera) {
    return std::ranges::count(production.venues, camera.second.venue) > 0 &&
           !format_conflict(output, camera.second);
  };
  if (output.format && std::ranges::none_of(show.cameras, suits)) {
    table["format"].fail(fmt::format("{} is {}, and no camera of {} is", output.name,
                                     output.format->to_string(), production.name));
  }
  return output;
}

/// A production that has its routers, and has yet to get its sources and outputs.
struct Placed {
  Id production{};
  Survive survive{};
  std::vector<Id> receivers;
};

/// The one that it has had, or else the first.
const Site& default_hub(Draft& draft, Id production) {
  const std::vector<Id>& hubs = draft.show.hub_order;
  const Id* const pinned = lookup(draft.pins.hubs, production);
  const bool stays = pinned != nullptr && std::ranges::count(hubs, *pinned) > 0;
  return draft.show.sites.at(draft.default_hubs[production] = stays ? *pinned : hubs.front());
}

Placed place_production(Draft& draft, const Setting& table, RouterPlacement& placement) {
  Show& show = draft.show;
  // A production may share the name of its hub, so its id is checked against other productions alone.
  const std::string name = table["name"].name();
  Production production{.id = id_of(name), .name = name};
  if (const Production* other = lookup(show.productions, production.id)) {
    table["name"].fail(fmt::format("another production, \"{}\", has this name or its id", other->name));
  }
  const Site& home = table["hub"] ? draft.hub(table["hub"]) : default_hub(draft, production.id);
  production.hub = home.id;
  draft.add_label(name, table);
  production.delay = table["delay_ms"].milliseconds(kLeastDelay, kMaxDelay, 200ms);
  production.slack = table["slack_ms"].milliseconds(0ms, kMaxSlack, 0ms);
  production.leases = !table["slack_ms"];
  if (const Setting change = table["delay_change"]) {
    production.delay_change = {.frame = change["frame"].integer(0, kForever),
                               .delay = change["delay_ms"].milliseconds(kLeastDelay, kMaxDelay)};
  }
  Placed placed{.production = production.id, .receivers = read_deliver(draft, table["deliver"], home)};
  placed.survive = read_placement(draft, table, placed.receivers, placement, production);
  if (table["routers"]) draft.placed_by_name.insert(production.id);
  show.production_order.push_back(production.id);
  show.productions.emplace(placed.production, std::move(production));
  return placed;
}

/// An output that always shows that camera, with its sound.
Output& iso_of(Draft& draft, const Setting& name, Production& production, Survive survive) {
  Show& show = draft.show;
  const Camera& camera = show.cameras.at(read_usable_camera(show, production, name));
  // It stays the same output if the camera is renamed.
  const std::string first_name =
      fmt::format("{}/iso-{:08x}", production.name, static_cast<std::uint32_t>(camera.id));
  if (Output* made = lookup(show.outputs, id_of(first_name)); made != nullptr && made->is_iso) return *made;
  std::string own_name = "iso-" + camera.name;
  std::ranges::replace(own_name, '/', '-');
  Output output{.id = draft.claim(production.name + "/" + own_name, first_name, name),
                .name = production.name + "/" + own_name,
                .production = production.id,
                .initial = {camera.id},
                .replicas = first_replicas(draft, survive, production, first_name),
                .format = format_of(camera),
                .first_name = first_name,
                .is_iso = true};
  if (const Sound* sound = lookup(show.sounds, camera.sound))
    output.sound.push_back({.format = sound->format});
  read_output_sound(draft, name.left_out(), name.left_out(), production.venues, output);
  production.outputs.push_back(output.id);
  return show.outputs.emplace(production.outputs.back(), std::move(output)).first->second;
}

/// Finds the output for each source of a [[production.record]]. The rest of it is read later.
void read_recorded(Draft& draft, const Setting& table, const Setting& shared, Production& production,
                   const Placed& placed) {
  Show& show = draft.show;
  std::vector<std::pair<Id, std::string>> sources;
  for (const Setting& name : table["sources"].list()) {
    const bool is_full = name.text().find('/') != std::string::npos;
    const std::string source = is_full ? name.text() : production.name + "/" + name.text();
    const Output* output = lookup_named(show.outputs, source);
    if (output == nullptr || output->production != production.id) {
      if (lookup_named(show.cameras, name.text()) == nullptr)
        name.fail(fmt::format(R"("{}" is not an output of {}, or a camera)", name.text(), production.name));
      Output& iso = iso_of(draft, name, production, placed.survive);
      const std::vector<Id> deliver =
          table["receiver"] ? read_deliver(draft, table["receiver"], show.sites.at(production.hub))
                            : placed.receivers;
      for (const Id receiver : dealt_receivers(draft, iso.id, deliver)) {
        if (iso.delivery_to(receiver) == nullptr)
          iso.deliveries.push_back(read_delivery(show, shared["window_ms"], iso, receiver));
      }
      output = &iso;
    }
    if (!output->format) name.fail(source + " has no `format`, and a test signal cannot be recorded");
    sources.emplace_back(output->id, source);
  }
  if (sources.empty()) table["sources"].fail("must name an output or a camera");
  if (std::ssize(production.outputs) > kMaxProductionOutputs)
    table["sources"].fail(
        fmt::format("each camera takes an output, and a production may have {}", kMaxProductionOutputs));
  draft.recorders.emplace_back(table, std::move(sources));
}

void fill_production(Draft& draft, const Setting& table, const Placed& placed) {
  Show& show = draft.show;
  Production& production = show.productions.at(placed.production);
  const std::string& name = production.name;
  production.venues = with_groups(show, read_venue_list(draft, table["venues"]));
  read_cascades(draft, table, production);
  if (std::ranges::all_of(production.venues,
                          [&](Id venue) { return show.sites.at(venue).cameras.empty(); })) {
    table["venues"].fail(fmt::format("{} has no camera to use", name));
  }
  production.carried = read_carried(draft, production, table["carry"]);
  read_shuffles(draft, table["shuffle"], production);

  const std::vector<NamedEntry> entries =
      read_entries(name, table["outputs"], table["output"], "out", kMaxProductionOutputs);
  for (const NamedEntry& entry : entries) {
    Output output = read_output(draft, entry, table, production, placed.survive, placed.receivers);
    draft.add_label(entry.name, entry.table);
    read_fallback(draft, entry.table, table, production, output);
    production.outputs.push_back(output.id);
    show.outputs.emplace(production.outputs.back(), std::move(output));
  }
  read_followers(show, production, entries);
  for (const Setting& record : table["record"].list())
    read_recorded(draft, record, table, production, placed);
  if (production.outputs.empty()) table["outputs"].fail(fmt::format("{} needs at least one output", name));
  if (std::ssize(show.outputs) > kMaxOutputs)
    table["outputs"].fail(fmt::format("a show may have at most {} outputs", kMaxOutputs));
  production.salvos = read_salvos(show, production, table["salvo"]);
  check_cascade_delays(show, table, production);
}

/// The routers that this file takes their last production from, and all those of a hub that it takes the last
/// from. They may be about to be switched off. A hub that an earlier file left may be off already, so a seat
/// that leaves a production's router goes to no hub without a production.
std::set<Id> vacated_routers(const Show& show, const Pins& pins) {
  const auto has_work = std::bind_front(holds_production, std::cref(show));
  std::set<Id> vacated;
  for (const auto& [id, production] : show.productions) {
    for (const Id router : still_routers(show, lookup(pins.routers, id))) {
      if (router == Id{} || has_work(router)) continue;
      vacated.insert(router);
      const std::vector<Id>& hub = show.sites.at(show.nodes.at(router).site).routers;
      if (std::ranges::none_of(hub, has_work)) vacated.insert(hub.begin(), hub.end());
    }
  }
  const auto leaves_a_production = [&](Id seat) {
    const auto held = [&](const auto& production) { return std::ranges::count(production.second, seat) > 0; };
    return (vacated.contains(seat) || !show.nodes.contains(seat)) && std::ranges::any_of(pins.routers, held);
  };
  if (std::ranges::none_of(pins.catalogue, leaves_a_production)) return vacated;
  for (const Id id : show.hub_order) {
    const std::vector<Id>& hub = show.sites.at(id).routers;
    if (std::ranges::any_of(hub, has_work)) continue;
    std::ranges::copy_if(hub, std::inserter(vacated, vacated.end()),
                         [&](Id router) { return std::ranges::count(pins.catalogue, router) == 0; });
  }
  return vacated;
}

/// A production that puts no output on air by name means all of them.
bool names_output_on_air(const Setting& production) {
  const auto is_on_air = [](const Setting& table) { return table["on_air"].flag(false); };
  return is_on_air(production) || std::ranges::any_of(production["output"].list(), is_on_air);
}

/// `tables` are those of the productions that have been placed.
void keep_defaults(Draft& draft, const std::vector<Setting>& tables) {
  const std::vector<Id>& order = draft.show.production_order;
  for (std::size_t place = 0; place < order.size(); ++place) {
    if (names_output_on_air(tables[place])) draft.naming_on_air.insert(order[place]);
  }
  const bool is_off_air = predates_kept_defaults(draft.pins) && !draft.naming_on_air.empty();
  for (std::size_t place = 0; place < order.size(); ++place) {
    const ProductionDefaults* const pinned = lookup(draft.pins.defaults.productions, order[place]);
    ProductionDefaults& defaults = draft.defaults.productions[order[place]];
    defaults =
        pinned != nullptr ? *pinned : ProductionDefaults{static_cast<std::uint8_t>(place % 2), is_off_air};
    if (draft.naming_on_air.contains(order[place])) defaults.is_off_air = false;
    draft.show.productions.at(order[place]).turn = defaults.turn;
  }
}

}  // namespace

void read_productions(Draft& draft, const Setting& file) {
  read_roster(draft, file);
  const std::vector<Setting> tables = production_tables(draft, file);
  RouterPlacement placement(draft.show);
  // Routers are dealt in the file's order, so that a new cascade moves none.
  std::vector<Placed> placed;
  placed.reserve(tables.size());
  for (const Setting& table : tables) placed.push_back(place_production(draft, table, placement));
  keep_defaults(draft, tables);
  for (const std::size_t place : upstream_first(tables)) {
    const std::size_t stills = draft.show.stills.size();
    fill_production(draft, tables[place], placed[place]);
    check_team_production(draft, tables[place], stills);
  }
  finish_roster(draft);
  deal_routers(draft);
  for (std::size_t place = 0; place < tables.size(); ++place) {
    Production& production = draft.show.productions.at(placed[place].production);
    production.spares = read_spares(draft.show, tables[place]["spares"], production.routers);
  }
  choose_initial_cameras(draft.show);
  for (auto& [id, output] : draft.show.outputs) {
    if (output.leader != Id{}) output.initial = draft.show.outputs.at(output.leader).initial;
  }
}

void read_catalogue(Draft& draft, const Setting& file) {
  Show& show = draft.show;
  const Setting table = file["catalogue"];
  std::array<Id, 3> kept = still_routers(show, &draft.pins.catalogue);
  std::set<Id> vacated = draft.dealing.drained;
  if (table["routers"]) {
    // The router that stands in for a drained one stays.
    const std::array<Id, 3> earlier = std::exchange(kept, read_routers<3>(show, table["routers"]));
    for (std::size_t seat = 0; seat < kept.size(); ++seat) {
      if (vacated.contains(kept[seat]) && std::ranges::count(kept, earlier[seat]) == 0)
        kept[seat] = earlier[seat];
    }
  } else {
    vacated.merge(vacated_routers(show, draft.pins));
  }
  show.catalogue = choose_catalogue(show, kept, vacated);
  show.wanted_catalogue = show.catalogue;
  show.are_catalogue_spares_named = static_cast<bool>(table["spares"]);
  show.catalogue_spares = read_spares(show, table["spares"], show.catalogue);
}

}  // namespace framelock
