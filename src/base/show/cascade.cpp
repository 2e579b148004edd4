#include "show/cascade.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "show/crossing.h"
#include "show/placing/load.h"

namespace framelock {
namespace {

/// From a receiver's handing a frame on until the worker whose turn it is has begun to send it.
constexpr Duration kHandOver = InterruptModerator::kUsualHoldoff;

/// Two of its receivers. An output that is made in two hubs takes one in each, so that either hub may fail.
/// Otherwise twins are best, since they have the same window.
std::vector<Id> choose_gateways(const Show& show, const Output& output) {
  std::vector<Id> receivers;
  for (const Delivery& delivery : output.deliveries) {
    if (std::ranges::count(show.hub_order, show.nodes.at(delivery.receiver).site) > 0)
      receivers.push_back(delivery.receiver);
  }
  if (receivers.size() < 2) return receivers;
  const auto hub_of = [&](Id node) { return show.nodes.at(node).site; };
  const auto is_by_a_replica = [&](Id receiver) {
    return std::ranges::count(output.replicas, hub_of(receiver), hub_of) > 0;
  };
  const Id first = std::ranges::max(
      receivers, {}, [&](Id id) { return std::pair(is_by_a_replica(id), show.nodes.at(id).has_twin()); });
  std::erase(receivers, first);
  return {first, std::ranges::max(receivers, {}, [&](Id id) {
            const bool is_beside = hub_of(id) == hub_of(first);
            return std::tuple(is_by_a_replica(id) && !is_beside, show.nodes.at(id).twin == first, is_beside);
          })};
}

void add_flow(Show& show, const Camera& camera, Id flow, Essence essence, double mbps, Duration intake) {
  show.flows[flow] = {flow, camera.id, essence, camera.venue, mbps, intake, true};
}

void add_source(Draft& draft, const Output& output, const Setting& place) {
  Show& show = draft.show;
  if (output.initial.size() > 1)
    place.fail(fmt::format("{} has {} layers, and a source has one", output.name, output.initial.size()));
  const Id venue = draft.claim(output.name + "/cascade", output.first_name + "/cascade", place);
  Site& site = show.sites[venue] = {.id = venue,
                                    .name = output.name,
                                    .cameras = {output.id},
                                    .gateways = choose_gateways(show, output),
                                    .is_cascade = true};
  if (site.gateways.empty()) place.fail(fmt::format("{} is not delivered to any hub", output.name));
  Duration window{};
  for (const Id gateway : site.gateways) {
    show.nodes.at(gateway).venues.push_back(venue);
    window = std::max(window, output.delivery_to(gateway)->window);
  }
  borrow_usual_delays(show, site);

  const Duration intake = show.productions.at(output.production).longest_delay() + window + kHandOver;
  Camera camera{.id = output.id,
                .name = output.name,
                .venue = venue,
                .mbps = output_mbps(show, output),
                .source = OutputSource{output.format}};
  add_flow(show, camera, output.id, Essence::kPicture, camera.mbps, intake);
  for (const SoundLevel& level : output.sound) {
    show.sounds[level.flow] = {level.flow, show.name_of(level.flow), venue, camera.id, level.format};
    site.sounds.push_back(level.flow);
    add_flow(show, camera, level.flow, Essence::kSound, level.format.mbps(), intake);
  }
  if (!site.sounds.empty()) camera.sound = site.sounds.front();
  if (output.data) {
    camera.data = {output.data->flow};
    add_flow(show, camera, output.data->flow, Essence::kData, kDataMbps, intake);
  }
  show.camera_order.push_back(camera.id);
  show.cameras.emplace(output.id, std::move(camera));
}

}  // namespace

std::vector<std::size_t> upstream_first(const std::vector<Setting>& tables) {
  std::vector<std::string> names;
  names.reserve(tables.size());
  for (const Setting& table : tables) names.push_back(table["name"].name());
  std::vector<std::size_t> order;
  std::vector<std::string> trail;
  const std::function<void(std::size_t)> visit = [&](std::size_t place) {
    if (std::ranges::count(order, place) > 0) return;
    trail.push_back(names[place]);
    for (const Setting& output : tables[place]["cascade"].list()) {
      const std::string upstream = output.text().substr(0, output.text().find('/'));
      if (const auto met = std::ranges::find(trail, upstream); met != trail.end()) {
        output.fail(fmt::format("makes a loop, in which each would wait for the next: {} takes from {}",
                                fmt::join(met, trail.end(), " takes from "), upstream));
      }
      if (const auto found = std::ranges::find(names, upstream); found != names.end())
        visit(static_cast<std::size_t>(found - names.begin()));
    }
    trail.pop_back();
    order.push_back(place);
  };
  for (std::size_t place = 0; place < tables.size(); ++place) visit(place);
  return order;
}

void read_cascades(Draft& draft, const Setting& table, Production& production) {
  const Show& show = draft.show;
  for (const Setting& name : table["cascade"].list()) {
    const Output& output = named(show.outputs, name, "output");
    if (!show.cameras.contains(output.id)) add_source(draft, output, name);
    const Id venue = show.cameras.at(output.id).venue;
    if (std::ranges::count(production.venues, venue) > 0)
      name.fail(fmt::format("\"{}\" is named twice", output.name));
    production.venues.push_back(venue);
  }
}

void check_cascade_delays(const Show& show, const Setting& table, const Production& production) {
  const Duration shortest = std::min(production.delay, production.final_delay());
  for (const Id output : cascades_of(show, production)) {
    const Duration needed = delay_to_cascade(show, production, output);
    if (needed <= shortest) continue;
    const Duration intake = show.flows.at(output).intake;
    const Setting place = shortest < production.delay ? table["delay_change"]["delay_ms"] : table["delay_ms"];
    place.fail(fmt::format(
        "{} needs a delay of at least {:.0f} ms to take {}, and has {:.0f}: {:.0f} until that has left its "
        "receivers, and {:.0f} to come from there",
        production.name, std::ceil(to_ms(needed)), show.name_of(output), to_ms(shortest), to_ms(intake),
        std::ceil(to_ms(needed - intake))));
  }
}

Duration delay_to_cascade(const Show& show, const Production& production, Id output) {
  const Flow& flow = show.flows.at(output);
  Duration crossing{};
  for (const Id made : production.outputs) {
    for (const Id replica : show.outputs.at(made).replicas) {
      const std::vector<Duration> ways = usual_ways(show, flow.site, show.nodes.at(replica).site);
      crossing = std::max(crossing, least_crossing_time({show.rate, flow}, ways));
    }
  }
  return flow.intake + crossing;
}

std::vector<Id> cascades_of(const Show& show, const Production& production) {
  std::vector<Id> outputs;
  for (const Id venue : production.venues) {
    if (const Site& site = show.sites.at(venue); site.is_cascade) outputs.push_back(site.cameras.front());
  }
  return outputs;
}

}  // namespace framelock
