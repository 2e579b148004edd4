#include "drill/plan/staging.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "drill/plan/network.h"
#include "show/show_file.h"

namespace framelock::drill {
namespace {

/// JSON's strings, and its lists of them, are TOML's too.
std::string quote(const nlohmann::json& value) { return value.dump(); }

std::vector<std::string> parts_of(const std::string& owner, const std::vector<std::string>& full_names) {
  std::vector<std::string> parts;
  for (const std::string& name : full_names) {
    if (name.starts_with(owner + '/')) parts.push_back(name.substr(owner.size() + 1));
  }
  return parts;
}

std::string production_text(const Drill& drill, const ProductionSpec& spec, const Lineup& lineup,
                            const std::map<std::string, Duration>* windows) {
  std::vector<std::string> venues = spec.venues;
  std::erase_if(venues, [&](const std::string& venue) { return lineup.absent_sites.contains(venue); });
  const auto* routers = lookup(lineup.routers, spec.name);
  const std::string placement = routers != nullptr
                                    ? "routers = " + quote(*routers)
                                    : "survive = " + quote(spec.survive_hub ? "hub" : "router");
  auto text = fmt::format(
      "\n[[production]]\nname = {}\nhub = {}\nlayers = {}\ndelay_ms = {}\n{}\ndeliver = {}\n"
      "venues = {}\ncarry = \"{}\"\n",
      quote(spec.name), quote(spec.hub), spec.layers, to_ms(spec.delay), placement, quote(spec.deliver),
      quote(venues), spec.carry_all ? "all" : "needed");
  if (windows != nullptr) {
    for (const auto& [site, window] : *windows)
      text += fmt::format("window_ms.{} = {}\n", quote(site), to_ms(window));
  }
  if (spec.mix_channels > 0)
    text += fmt::format("sound = [{{ format = \"L24/48000/{}\", follow = \"venue\" }}]\n", spec.mix_channels);
  if (!spec.cascade.empty()) text += fmt::format("cascade = {}\n", quote(spec.cascade));
  if (spec.slack) text += fmt::format("slack_ms = {}\n", to_ms(*spec.slack));
  std::vector<std::string> fallback = spec.fallback;
  std::erase_if(fallback, [&](const std::string& name) {  // An event may have removed the camera.
    return name.find('/') != std::string::npos &&
           (std::ranges::count(lineup.cameras, name) == 0 || lineup.absent_sites.contains(owner_of(name)));
  });
  if (!fallback.empty())
    text +=
        fmt::format("fallback = {}\nfallback_after_ms = {}\n", quote(fallback), to_ms(spec.fallback_after));
  if (const auto* change = lookup(lineup.delay_changes, spec.name)) {
    text +=
        fmt::format("delay_change = {{ frame = {}, delay_ms = {} }}\n", change->frame, to_ms(change->delay));
  }
  text += "output = [\n";
  for (const std::string& output : parts_of(spec.name, lineup.outputs)) {
    const std::string name = spec.name + '/' + output;
    std::vector<std::string> deliver = spec.deliver;
    for (const SiteSpec& venue : drill.venues) {
      if (std::ranges::count(venue.returns, name) > 0) deliver.push_back(venue.name);
    }
    std::string start = "initial = " + quote(lineup.initial.at(name));
    for (int from_last = 0; from_last < spec.followers; ++from_last) {
      if (name == numbered(spec.name, "out", spec.outputs - from_last)) start = R"(follows = "out1")";
    }
    text += fmt::format("  {{ name = {}, {}{} }},\n", quote(output), start,
                        deliver == spec.deliver ? "" : ", deliver = " + quote(deliver));
  }
  return text + "]\n";
}

void widen(std::map<std::string, Duration>& windows, const Show& show, Id production) {
  for (const Id output : show.productions.at(production).outputs) {
    for (const Delivery& delivery : show.outputs.at(output).deliveries) {
      Duration& window = windows[show.name_of(show.nodes.at(delivery.receiver).site)];
      window = std::max(window, delivery.window);
    }
  }
}

bool meddles(const Event& event) {
  return event.kind == EventKind::kReplay || event.kind == EventKind::kForge;
}

bool reaches_lan(const Event& event) {
  if (event.kind <= EventKind::kLimit) return event.links.paths.empty();
  return event.kind == EventKind::kIsolate || meddles(event);
}

/// A guess at how many streams come to a node from other sites.
double inbound_streams(const Show& show, const NodeConfig& node) {
  double streams = 0;
  const auto is_here = [&](Id other) { return show.nodes.at(other).site == node.site; };
  for (const auto& [id, production] : show.productions) {
    double layers_made_here = 0;
    for (const Id output_id : production.outputs) {
      const Output& output = show.outputs.at(output_id);
      const auto layers = static_cast<double>(output.initial.size());
      const auto local = static_cast<double>(std::ranges::count_if(output.replicas, is_here));
      if (local > 0) layers_made_here += layers;
      if (output.delivery_to(node.id) != nullptr) streams += layers * (2 - local);
    }
    if (node.role != Role::kRouter || layers_made_here == 0) continue;
    // The production's routers in this hub share each camera, and all the hub's share one that is carried.
    const std::vector<Id> holders = production.carried.empty() ? routers_at(show, production, node.site)
                                                               : show.sites.at(node.site).routers;
    if (std::ranges::count(holders, node.id) == 0) continue;
    // Previews and cuts under way add to those on air.
    streams += std::max(1.3 * layers_made_here, static_cast<double>(production.carried.size())) /
               static_cast<double>(holders.size());
  }
  return streams;
}

}  // namespace

Staging::Staging(const Drill& drill, Addresses addresses)
    : drill_(drill), addresses_(addresses), network_(plan_network(drill)), opening_(Lineup::of(drill)) {
  if (std::ssize(opening_.machines) + std::ranges::count_if(drill.events, needs_machine) >
      Addresses::kMaxMachines) {
    throw InputError(
        fmt::format("the drill needs more than the limit of {} machines", Addresses::kMaxMachines));
  }
  // A node's workers cannot change on air, so each starts with as many as it will ever need.
  const ShowPtr show = whole_show(opening_);
  for (const auto& [id, node] : show->nodes) opening_.workers[node.name] = node.workers;
  const auto reshapes = [](const Event& event) {
    return event.kind >= EventKind::kAddVenue && event.kind <= EventKind::kMoveProduction;
  };
  if (std::ranges::any_of(drill.events, reshapes)) fix_placement(*show);
}

/// Where the product would put a production depends on what else is in the show, and the judge must know.
void Staging::fix_placement(const Show& whole) {
  opening_.routers.clear();
  for (const auto& [id, production] : whole.productions) {
    for (const Id router : production.routers)
      opening_.routers[production.name].push_back(whole.name_of(router));
  }
  Lineup lineup = opening_;
  ShowPtr show = parse_show(show_text(lineup), "the drill's show at its start");
  for (const Event& event : drill_.events) {
    if (!is_change(event.kind)) continue;
    lineup.apply(drill_, event, {});
    const ShowPtr before = std::exchange(
        show, parse_show(show_text(lineup), fmt::format("the drill's show at {} s", to_seconds(event.at))));
    if (event.kind != EventKind::kMoveProduction) continue;
    auto windows = std::exchange(windows_[event.production], {});
    widen(windows, *before, id_of(event.production));
    widen(windows, *parse_show(show_text(lineup)), id_of(event.production));
    windows_[event.production] = std::move(windows);
  }
}

ShowPtr Staging::whole_show(const Lineup& last) const {
  Lineup whole = opening_.fullest(drill_);
  whole.delay_changes = last.delay_changes;
  return parse_show(show_text(whole), "the drill's show");
}

std::string Staging::show_text(const Lineup& lineup) const {
  auto text = fmt::format(
      "# Written by `framelock drill`. Each `address` is on the link emulator, and each `bind` is real.\n"
      "name = \"drill\"\n\n[video]\nfps = \"{}\"\nmbps = {}\nsize_spread = {}\nseed = {}\n",
      drill_.rate.to_string(), drill_.mbps, drill_.size_spread, drill_.seed);
  if (drill_.scans) text += "scan = true\n";
  if (drill_.sound_channels > 0) text += fmt::format("sound_channels = {}\n", drill_.sound_channels);
  text += fmt::format("\n[network]\npaths = {}\n", drill_.network.paths);
  if (const auto protection = drill_.network.protection) {
    text += fmt::format("protection = \"{}\"\n", protection == Protection::kCoded ? "coded" : "duplicate");
  }
  // A show that is all in one hub has no links.
  if (!network_.links.empty())
    text += fmt::format("mtu = {}\n", std::ranges::min(network_.links, {}, &LinkSettings::mtu).mtu);
  for (const SiteSpec& venue : drill_.venues) {
    if (!lineup.absent_sites.contains(venue.name)) text += venue_text(lineup, venue);
  }
  for (const SiteSpec& hub : drill_.hubs) {
    if (lineup.absent_sites.contains(hub.name)) continue;
    text += fmt::format("\n[[hub]]\nname = {}\n", quote(hub.name));
    for (const std::string& router : drill_.nodes_named(hub.name)) {
      text += "\n[[hub.router]]\n" + node_text(lineup, hub, router);
    }
    text += receivers_text(lineup, hub);
    const std::string desk = hub.name + "/desk";
    text += fmt::format("\n[[hub.desk]]\nlisten = \"{}\"\n{}",
                        addresses_.api(lineup.machines.at(desk)).to_string(), node_text(lineup, hub, desk));
  }
  for (const ProductionSpec& production : drill_.productions) {
    if (!lineup.absent_productions.contains(production.name))
      text += production_text(drill_, production, lineup, lookup(windows_, production.name));
  }
  return text + links_text(lineup);
}

std::string Staging::venue_text(const Lineup& lineup, const SiteSpec& venue) const {
  std::string text = fmt::format("\n[[venue]]\nname = {}\n", quote(venue.name));
  const std::vector<std::string> cameras = parts_of(venue.name, lineup.cameras);
  if (venue.mbps.empty()) {
    text += fmt::format("cameras = {}\n", quote(cameras));
  } else {
    text += "camera = [\n";
    for (const std::string& camera : cameras) {
      const std::size_t number = std::stoul(camera.substr(std::string_view("cam").size()));
      text += fmt::format("  {{ name = {}, mbps = {} }},\n", quote(camera),
                          venue.mbps[std::min(number, venue.mbps.size()) - 1]);
    }
    text += "]\n";
  }
  if (venue.mix_channels > 0)
    text += fmt::format("sound = [{{ name = \"mix\", format = \"L24/48000/{}\" }}]\n", venue.mix_channels);
  if (!venue.hub.empty()) text += fmt::format("hub = {}\n", quote(venue.hub));
  for (const std::string& gateway : drill_.nodes_named(venue.name))
    text += (venue.gateways > 1 ? "\n[[venue.gateway]]\n" : "") + node_text(lineup, venue, gateway);
  return text + receivers_text(lineup, venue);
}

std::string Staging::receivers_text(const Lineup& lineup, const SiteSpec& site) const {
  std::string text;
  for (const std::string& receiver : drill_.receivers_at(site)) {
    text += fmt::format("\n[[{}.receiver]]\n", site.gateways > 0 ? "venue" : "hub") +
            node_text(lineup, site, receiver);
    if (receiver.ends_with('2')) text += "twin_of = \"receiver\"\n";
  }
  return text;
}

std::string Staging::node_text(const Lineup& lineup, const SiteSpec& site, const std::string& node) const {
  const int machine = lineup.machines.at(node);
  // A venue's receiver dials out, as it would from behind NAT.
  const bool is_return = std::ranges::count(drill_.receivers_at(site), node) > 0 && site.gateways > 0;
  const auto path_text = [&](int path) {
    const auto [front, real] = endpoint(machine, id_of(drill_.place_of(node)), static_cast<Path>(path));
    if (is_return && path != kLan) return fmt::format(R"({{ bind = "{}" }})", real.to_string());
    return fmt::format(R"({{ address = "{}", bind = "{}" }})", front.to_string(), real.to_string());
  };
  std::string text = fmt::format("metrics = \"{}\"\n", addresses_.metrics(machine).to_string());
  if (site.host_clock) text += "clock = \"host\"\n";
  if (const int* workers = lookup(lineup.workers, node); workers != nullptr && !node.ends_with("/desk")) {
    text += fmt::format("workers = {}\n", *workers);
  }
  if (site.gateways == 0 || !site.hub.empty() || is_return) text += fmt::format("lan = {}\n", path_text(0));
  text += "path = [\n";
  for (int path = 1; path <= drill_.network.paths; ++path) text += fmt::format("  {},\n", path_text(path));
  return text + "]\n";
}

std::string Staging::links_text(const Lineup& lineup) const {
  std::map<Id, std::string> names;
  for (const auto* sites : {&drill_.venues, &drill_.hubs}) {
    for (const SiteSpec& site : *sites) names[id_of(site.name)] = site.name;
  }
  std::string text;
  for (auto link = network_.links.begin(); link != network_.links.end();) {
    const std::vector between{names.at(link->name.from), names.at(link->name.to)};
    std::vector<double> out;
    std::vector<double> back;
    for (int path = 0; path < drill_.network.paths; ++path) {
      out.push_back(to_ms(link++->delay));
      back.push_back(to_ms(link++->delay));
    }
    if (lineup.absent_sites.contains(between[0]) || lineup.absent_sites.contains(between[1])) continue;
    text += fmt::format("\n[[link]]\nbetween = {}\ndelay_ms = [{}]\n", quote(between), fmt::join(out, ", "));
    if (back != out) text += fmt::format("return_delay_ms = [{}]\n", fmt::join(back, ", "));
  }
  for (const LinkSpec& spec : drill_.links) {
    const Links& links = spec.links;
    if (!spec.capacity_mbps || lineup.absent_sites.contains(links.first) ||
        lineup.absent_sites.contains(links.second))
      continue;
    text += fmt::format("\n[[link]]\nbetween = {}\ncapacity_mbps = {}\n",
                        quote(std::vector{links.first, links.second}), *spec.capacity_mbps);
    if (!links.paths.empty()) text += fmt::format("paths = [{}]\n", fmt::join(links.paths, ", "));
  }
  return text;
}

/// A hub's own network goes through the emulator only if an event has to reach into it.
EmulatedEndpoint Staging::endpoint(int machine, Id site, Path path) const {
  const bool emulated =
      path != 0 || std::ranges::any_of(drill_.events, [&](const Event& event) {
        return reaches_lan(event) && std::ranges::any_of(event.nodes, [&](const std::string& node) {
                 const std::string place = drill_.place_of(node);
                 return place != node && id_of(place) == site;
               });
      });
  return addresses_.endpoint(machine, path, emulated);
}

EmulatorPlan Staging::emulator_plan() const {
  const ShowPtr show = whole_show(opening_);
  EmulatorPlan plan{.network = network_, .gso = drill_.network.gso};
  double mean_mbps = 0;
  for (const auto& [id, camera] : show->cameras) mean_mbps += camera.mbps;
  mean_mbps /= static_cast<double>(show->cameras.size());
  const auto add = [&](const std::string& name, int machine) {
    const NodeConfig& node = show->nodes.at(id_of(name));
    const int copies = show->protection == Protection::kCoded ? 2 : show->paths;
    EmulatedNode emulated{node.id, node.site, !show->is_at_venue(node.id), node.workers};
    emulated.inbound_mbps = inbound_streams(*show, node) * mean_mbps * copies;
    for (const auto& [id, camera] : show->cameras) {
      if (node.sends(show->flows.at(id)))
        emulated.sealed_mbps += camera.mbps * (show->protection == Protection::kCoded ? 2.2 : 1.2);
    }
    for (Path path = 0; path <= show->paths; ++path)
      emulated.paths.push_back(endpoint(machine, node.site, path));
    plan.nodes.push_back(std::move(emulated));
  };
  for (const auto& [name, machine] : opening_.machines) add(name, machine);
  for (const Event& event : drill_.events) {
    if (needs_machine(event)) {
      add(event.nodes.front(), opening_.spare_machine(drill_, event));
    }
    if (!meddles(event)) continue;
    Meddling& meddling = plan.meddlings.emplace_back(
        Meddling{.kind = event.kind == EventKind::kReplay ? Meddling::Kind::kReplay : Meddling::Kind::kForge,
                 .at = event.at,
                 .lasts = event.lasts.value_or(Duration::max()),
                 .share = event.share,
                 .extra = event.amount});
    std::ranges::transform(event.nodes, std::back_inserter(meddling.nodes), id_of);
  }
  return plan;
}

}  // namespace framelock::drill
