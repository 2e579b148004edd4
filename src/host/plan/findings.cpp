#include "plan/findings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "plan/bandwidth.h"
#include "plan/budget.h"
#include "plan/clashes.h"
#include "plan/feeds.h"
#include "plan/networks.h"
#include "schedule/sound_levels.h"
#include "show/address_kind.h"
#include "show/changes/redeal.h"
#include "show/groups.h"
#include "show/lines.h"
#include "show/placing/cores.h"
#include "show/placing/load.h"
#include "show/placing/seats.h"
#include "show/placing/worker_shortage.h"
#include "show/roster.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

void examine_delay(const Show& show, const Production& production, Findings& findings) {
  const Budget budget = budget_of(show, production);
  if (budget.in_hand >= 0ms) return;
  findings.mistakes.push_back(
      fmt::format("{}: frames from {} need a delay of at least {:.0f} ms, and it has {:.0f}", production.name,
                  show.name_of(budget.farthest_venue), to_ms(budget.intake + budget.way + budget.sending),
                  to_ms(production.final_delay())));
}

void examine_offsets(const Show& show, const Production& production, Findings& findings) {
  for (const Id venue : production.venues) {
    const Duration allowed = latency_allowed(show, production, venue);
    for (const Id id : show.sites.at(venue).cameras) {
      const Duration latency = stated_latency(show.cameras.at(id));
      if (latency <= std::max(allowed, 0ns)) continue;
      findings.mistakes.push_back(
          fmt::format("{}: with its offset_ms of {:.0f}, frames from {} need a delay of at least {:.0f} ms, "
                      "and it has {:.0f}",
                      production.name, to_ms(latency), show.name_of(id),
                      to_ms(production.final_delay() - allowed + latency), to_ms(production.final_delay())));
    }
  }
}

/// Says what it lacks, if a level that follows would have no sound while that camera is on air.
std::string missing_sound(const Show& show, const SoundLevel& level, const Camera& camera) {
  return level.follow == Follow::kVenue
             ? fmt::format(R"({}, which has no sound named "{}")", show.name_of(camera.venue), level.mix)
             : camera.name + ", which has no sound";
}

/// A level that follows has no say in what it is given, and airs silence for no sound or any other format.
void examine_sound(const Show& show, const Output& output, Findings& findings) {
  constexpr int kMostNamed = 8;
  for (std::size_t index = 0; index < output.sound.size(); ++index) {
    const SoundLevel& level = output.sound[index];
    if (level.follow == Follow::kNothing) continue;
    std::set<std::string> unfit;
    std::set<std::string> missing;
    for (const Id venue : show.productions.at(output.production).venues) {
      for (const Id id : show.sites.at(venue).cameras) {
        const Camera& camera = show.cameras.at(id);
        if (format_conflict(output, camera)) continue;
        const Sound* sound =
            lookup(show.sounds, sound_on(show, output, Sources(output.initial.size(), id), index));
        if (sound == nullptr) {
          missing.insert(missing_sound(show, level, camera));
        } else if (why_unfit(show, level, *sound)) {
          unfit.insert(fmt::format("{}, which is {}", sound->name, sound->format.to_string()));
        }
      }
    }
    const auto warn = [&](const std::set<std::string>& causes, std::ptrdiff_t most_named) {
      if (causes.empty()) return;
      const std::ptrdiff_t unnamed = std::max<std::ptrdiff_t>(std::ssize(causes) - most_named, 0);
      findings.warnings.push_back(fmt::format(
          "{} is {}, and would air silence for {}{}", show.name_of(level.flow), level.format.to_string(),
          fmt::join(causes.begin(), std::prev(causes.end(), unnamed), "; for "),
          unnamed > 0 ? fmt::format(", and for {} more", unnamed) : ""));
    };
    warn(unfit, 1);
    // Some of these may be meant, and must not hide one that is not.
    warn(missing, kMostNamed);
  }
}

void examine_windows(const Show& show, const Output& output, Findings& findings) {
  for (const Delivery& delivery : output.deliveries) {
    const NodeConfig& receiver = show.nodes.at(delivery.receiver);
    const auto way = [&](Id replica) { return show.usual_delay(show.nodes.at(replica).site, receiver.site); };
    const auto [nearer, farther] = std::ranges::minmax(output.replicas, {}, way);
    if (delivery.window > way(farther)) continue;
    const bool both = delivery.window <= way(nearer);
    (both ? findings.mistakes : findings.warnings)
        .push_back(fmt::format("{}: its window of {:.0f} ms at {} does not cover the {:.0f} ms from {}",
                               output.name, to_ms(delivery.window), receiver.name, to_ms(way(farther)),
                               show.name_of(farther)));
  }
}

void examine_machines(const Show& show, const Production& production, Findings& findings) {
  std::map<std::pair<Id, std::string>, std::string> machines;
  for (const Id id : production.routers) {
    const NodeConfig& router = show.nodes.at(id);
    const Address& lan = router.paths[kLan].address;
    const auto [other, fresh] = machines.try_emplace({router.site, lan.ip_string()}, router.name);
    if (fresh || is_loopback(lan)) continue;
    findings.warnings.push_back(fmt::format("{}: {} and {} share the machine {}, whose loss would stop it",
                                            production.name, other->second, router.name, lan.ip_string()));
  }
}

/// An idle router gets few workers by default, and cannot get more on air.
void examine_spares(const Show& show, const Production& production, const std::map<Id, int>& needed,
                    Findings& findings) {
  std::map<Id, int> short_of;
  for (const Id router : production.routers) {
    const int least = std::min(needed.at(router), show.nodes.at(router).workers);
    for (const Id spare : spares_for(show, production, router)) {
      if (show.nodes.at(spare).workers < least) short_of[spare] = std::max(short_of[spare], least);
    }
  }
  for (const auto& [spare, workers] : short_of) {
    findings.warnings.push_back(
        fmt::format("{}: its spare {} has too few workers for a seat; give it workers = {}, or list `spares`",
                    production.name, show.name_of(spare), workers));
  }
}

void examine_gateways(const Show& show, const Site& venue, Findings& findings) {
  if (venue.gateways.size() == 1) {
    findings.single_points.push_back(fmt::format(
        "{} has one gateway, so its cameras stop when that does; give it two [[venue.{}gateway]] tables",
        venue.name, venue.part_of != Id{} ? "group." : ""));
    return;
  }
  // Twins behind one NAT may share an address, but not the one that they bind.
  const auto bind = [&](int twin) { return show.nodes.at(venue.gateways[twin]).paths.back().bind; };
  if (bind(0).ip == bind(1).ip && !is_loopback(bind(0)) && !is_wildcard(bind(0))) {
    findings.single_points.push_back(
        fmt::format("the gateways of {} share the machine {}", venue.name, bind(0).ip_string()));
  }
  for (const Id id : venue.cameras) {
    const auto* source = std::get_if<RtpSource>(&show.cameras.at(id).source);
    if (source == nullptr || is_multicast(source->picture.listen) || is_wildcard(source->picture.listen))
      continue;
    findings.single_points.push_back(fmt::format(
        "{} comes to {}, which only one gateway can have; use multicast, or a wildcard and two destinations",
        show.name_of(id), source->picture.listen.ip_string()));
  }
}

void examine_receivers(const Show& show, Findings& findings) {
  for (const Id id : show.node_order) {
    const NodeConfig& node = show.nodes.at(id);
    const auto is_delivered = [&](const auto& output) { return output.second.delivery_to(id) != nullptr; };
    if (node.role != Role::kReceiver || node.is_second_twin ||
        std::ranges::none_of(show.outputs, is_delivered))
      continue;
    const Address& lan = node.paths[kLan].address;
    if (!node.has_twin()) {
      findings.single_points.push_back(fmt::format(
          R"({} has no twin, so its outputs stop when it does; add a receiver with twin_of = "{}")",
          node.name, node.name.substr(node.name.find('/') + 1)));
    } else if (lan.ip == show.nodes.at(node.twin).paths[kLan].address.ip && !is_loopback(lan)) {
      findings.single_points.push_back(
          fmt::format("{} and its twin share the machine {}", node.name, lan.ip_string()));
    }
  }
}

/// A loopback address left over from `init` reaches nobody once the other nodes have real ones.
void examine_reach(const Show& show, Findings& findings) {
  const NodeConfig* local = nullptr;
  const NodeConfig* distant = nullptr;
  for (const Id id : show.node_order) {
    const NodeConfig& node = show.nodes.at(id);
    const Address& address = node.paths.back().address;
    if (address.is_set()) (is_loopback(address) ? local : distant) = &node;
  }
  if (local == nullptr || distant == nullptr) return;
  findings.warnings.push_back(
      fmt::format("{} has a loopback address, which {} can reach only from the same machine", local->name,
                  distant->name));
}

void examine_capacities(const Show& show, Findings& findings) {
  if (show.capacities.empty()) return;
  const TrafficRange traffic = traffic_range(show);
  for (const auto& [line, capacities] : show.capacities) {
    const std::string ends = line.first == Id{}    ? "into " + show.name_of(line.second)
                             : line.second == Id{} ? "out of " + show.name_of(line.first)
                                                   : fmt::format("from {} to {}", show.name_of(line.first),
                                                                 show.name_of(line.second));
    for (const auto& [path, capacity] : capacities) {
      const double usual = traffic.usual.mbps(line, path);
      const double worst = traffic.worst.mbps(line, path);
      if (worst <= capacity) continue;
      (usual > capacity ? findings.mistakes : findings.warnings)
          .push_back(fmt::format(
              "path {} {} can carry {} Mbit/s, and needs {:.0f} on a usual day and {:.0f} at worst", path,
              ends, capacity, std::ceil(usual), std::ceil(worst)));
    }
  }
}

void examine_zones(const Show& show, Findings& findings) {
  std::set<std::string> found;
  const auto examine_pair = [&](Id one, Id other, const std::string& loss) {
    const NodeConfig& node = show.nodes.at(one);
    if (one == other || !node.shares_zone_with(show.nodes.at(other))) return;
    found.insert(
        fmt::format("the loss of zone {} at {} would stop {}", node.zone, show.name_of(node.site), loss));
  };
  for (const auto& [id, production] : show.productions) {
    for (std::size_t seat = 0; seat < 3; ++seat)
      examine_pair(production.routers[seat], production.routers[(seat + 1) % 3], production.name);
    for (const Id output : production.outputs) {
      const auto [one, other] = show.outputs.at(output).replicas;
      examine_pair(one, other, "outputs of " + production.name);
    }
  }
  for (const auto& [id, node] : show.nodes) {
    if (const NodeConfig* const twin = partner_of(show, node); twin != nullptr && node.name < twin->name)
      examine_pair(id, twin->id, fmt::format("both {} and {}", node.name, twin->name));
  }
  std::ranges::copy(found, std::back_inserter(findings.single_points));
}

void examine_stills(const Show& show, Findings& findings) {
  for (const auto& [id, still] : show.stills) {
    if (const auto mistake = still.mistake_in_name()) findings.mistakes.push_back(*mistake);
  }
}

}  // namespace

Findings examine(const Show& show) {
  Findings findings;
  std::set<Id> used_venues;
  const std::map<Id, int> needed = workers_needed(show, Sizing::kFewestPorts);
  for (const Id id : show.production_order) {
    const Production& production = show.productions.at(id);
    used_venues.insert(production.venues.begin(), production.venues.end());
    examine_delay(show, production, findings);
    examine_offsets(show, production, findings);
    examine_machines(show, production, findings);
    examine_spares(show, production, needed, findings);
    for (const Id output : production.outputs) {
      examine_windows(show, show.outputs.at(output), findings);
      examine_sound(show, show.outputs.at(output), findings);
    }
  }
  for (const WorkerShortage& shortage : find_worker_shortages(show))
    (shortage.is_overload ? findings.mistakes : findings.warnings).push_back(shortage.text);
  for (const CoreShortage& shortage : find_core_shortages(show))
    (shortage.is_overload ? findings.mistakes : findings.warnings).push_back(shortage.text);
  examine_zones(show, findings);
  if (show.name.empty()) findings.mistakes.emplace_back("the show's name must not be empty");
  examine_reach(show, findings);
  examine_capacities(show, findings);
  for (const Id venue : with_groups(show, show.venue_order)) {
    if (used_venues.contains(venue)) examine_gateways(show, show.sites.at(venue), findings);
  }
  examine_receivers(show, findings);
  for (const auto& [id, site] : show.sites) {
    if (!site.is_cascade || site.gateways.size() > 1) continue;
    findings.single_points.push_back(fmt::format(
        "the cascade of {} stops when {} does; give that a twin, or deliver the output to a second hub",
        site.name, show.name_of(site.gateways.front())));
  }

  const auto warn = [&](bool amiss, const std::string& warning) {
    if (amiss) findings.warnings.push_back(warning);
  };
  const auto count = [&](auto&& has) {
    return std::ranges::count_if(show.nodes, [&](const auto& entry) { return has(entry.second); });
  };
  warn(show.paths == 1, "with one path, its loss takes the pictures with it");
  for (const Id venue : show.venue_order) {
    warn(show.paths > 1 && paths_at(show, venue) == 1,
         fmt::format("{} has one path, whose loss takes its pictures with it", show.name_of(venue)));
  }
  warn(count([](const NodeConfig& node) { return node.timekeeper; }) < 3,
       "with fewer than three timekeepers, one wrong clock can move the show");
  warn(count([](const NodeConfig& node) { return node.role == Role::kDesk; }) == 0,
       "the show has no desk, so nobody can cut");
  for (const Id venue : show.venue_order)
    warn(!used_venues.contains(venue) && !roster_of(show).resting_venues.contains(show.name_of(venue)),
         fmt::format("no production uses {}", show.name_of(venue)));
  examine_stills(show, findings);
  examine_feeds(show, findings);
  examine_clashes(show, findings);
  examine_networks(show, findings);
  return findings;
}

}  // namespace framelock
