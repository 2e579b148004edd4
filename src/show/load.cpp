#include "show/load.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "show/large_frames.h"

namespace framelock {
namespace {

/// The bytes that protection usually sends for each byte of picture.
double expansion(const Show& show) { return show.protection == Protection::kCoded ? 2 : show.paths; }

/// The rate of the fastest camera that an output's format lets it show. A show has few formats, and may have
/// thousands of outputs and cameras, so each answer is kept.
class FastestCameras {
 public:
  explicit FastestCameras(const Show& show) : show_(show) {}

  double at(Id venue, const Output& output) {
    auto& known = known_[venue];
    const auto found = std::ranges::find(known, output.format, &Answer::first);
    if (found != known.end()) return found->second;
    double fastest = 0;
    for (const Id id : show_.sites.at(venue).cameras) {
      const Camera& camera = show_.cameras.at(id);
      if (camera.mbps > fastest && can_show(output, camera)) fastest = camera.mbps;
    }
    return known.emplace_back(output.format, fastest).second;
  }

  double anywhere(const Output& output) {
    double fastest = 0;
    for (const Id venue : show_.productions.at(output.production).venues)
      fastest = std::max(fastest, at(venue, output));
    return fastest;
  }

  double on_every_layer(const Output& output) {
    return anywhere(output) * static_cast<double>(output.initial.size());
  }

 private:
  using Answer = std::pair<std::optional<VideoFormat>, double>;

  const Show& show_;
  std::map<Id, std::vector<Answer>> known_;
};

/// What one worker carries: a venue's cameras, a receiver's outputs, or all that goes in
/// and out of a router, protection included.
double worker_mbps(Role role) { return role == Role::kVenue ? 4000 : role == Role::kReceiver ? 2000 : 8000; }

/// Those rates half fill a fast machine's core, so a busy node gets workers to spare. They follow from the
/// fewest, so that a growing show changes its number, which a reload cannot, no more often for having them.
int with_spares(Role role, int fewest) {
  if (fewest == 1 || role == Role::kVenue) return fewest;
  return role == Role::kReceiver ? 2 * fewest : fewest + (fewest + 3) / 4;
}

/// A router shares the cameras of its hub's other routers, and takes over from one that fails. So in a hub
/// that is busy enough for any to have several workers, none is left with one.
int with_neighbours(const Show& show, const NodeConfig& node, const std::map<Id, int>& fewest) {
  const auto has_several = [&](Id router) { return fewest.at(router) > 1; };
  const bool is_in_busy_hub =
      node.role == Role::kRouter && std::ranges::any_of(show.sites.at(node.site).routers, has_several);
  return std::max(fewest.at(node.id), is_in_busy_hub ? 2 : 1);
}

/// A gateway's worker is half full sooner with cameras that it sends than with those that it only takes in.
constexpr double kSentMbps = 3000;

/// Slices are three packets for each of data, where a whole frame is two, and have no time to wait for a
/// worker.
constexpr double kSlicedLoad = 1.5;

bool has_slices(const Show& show, const Site& venue, Id hub, Duration delay) {
  const std::vector<Duration> ways = usual_ways(show, venue.id, hub);
  return std::ranges::any_of(venue.cameras, [&](Id camera) {
    const Flow& flow = show.flows.at(camera);
    const Supply supply(show.rate, flow);
    return supply.is_scanned() &&
           calls_for_slices(plan_crossing(supply, ways, delay - flow.intake), show.rate, flow);
  });
}

/// To each hub goes the venue's share of the programs and previews made there, and all that is carried.
double sent_mbps(const Show& show, const Site& venue, FastestCameras& fastest) {
  std::map<Id, double> by_hub;
  std::set<Id> sliced;
  for (const auto& [id, production] : show.productions) {
    if (std::ranges::count(production.venues, venue.id) == 0) continue;
    double mbps = 0;
    for (const Id camera : production.carried) {
      if (show.cameras.at(camera).venue == venue.id) mbps += show.cameras.at(camera).mbps;
    }
    const double share = 2 / static_cast<double>(production.venues.size());
    std::set<Id> hubs;
    for (const Id output : production.outputs) {
      mbps += share * fastest.at(venue.id, show.outputs.at(output)) *
              static_cast<double>(show.outputs.at(output).initial.size());
      for (const Id replica : show.outputs.at(output).replicas) hubs.insert(show.nodes.at(replica).site);
    }
    for (const Id hub : hubs) {
      by_hub[hub] += mbps;
      if (has_slices(show, venue, hub, production.delay)) sliced.insert(hub);
    }
  }
  double all_cameras = 0;
  for (const Id camera : venue.cameras) all_cameras += show.cameras.at(camera).mbps;
  double sent = 0;
  for (const auto& [hub, mbps] : by_hub)
    sent += std::min(mbps, all_cameras) * (sliced.contains(hub) ? kSlicedLoad : 1);
  return sent;
}

/// A production's routers in one hub share what it carries.
void add_carried(const Show& show, std::map<Id, double>& mbps) {
  for (const auto& [id, production] : show.productions) {
    double carried_mbps = 0;
    for (const Id camera : production.carried) carried_mbps += show.cameras.at(camera).mbps;
    for (const Id router : production.routers) {
      const std::vector<Id>& hub = show.sites.at(show.nodes.at(router).site).routers;
      std::vector<Id> holders = routers_at(show, production, show.nodes.at(router).site);
      const auto own = static_cast<double>(holders.size());
      if (holders.size() < production.routers.size()) holders = hub;
      for (const Id holder : holders)
        mbps[holder] += expansion(show) * carried_mbps / own / static_cast<double>(holders.size());
    }
  }
}

/// In the measure of `worker_mbps`.
std::map<Id, double> loads_mbps(const Show& show, FastestCameras& fastest) {
  std::map<Id, double> mbps;
  for (const auto& [id, camera] : show.cameras) {
    for (const Id gateway : show.sites.at(camera.venue).gateways) mbps[gateway] += camera.mbps;
  }
  add_carried(show, mbps);
  for (const auto& [id, output] : show.outputs) {
    const double copy_mbps = fastest.on_every_layer(output);
    // A replica takes in program and preview, and sends a copy to each receiver.
    const auto streams = static_cast<double>(2 + output.deliveries.size());
    for (const Id replica : output.replicas) mbps[replica] += expansion(show) * streams * copy_mbps;
    for (const Delivery& delivery : output.deliveries) mbps[delivery.receiver] += copy_mbps;
  }
  return mbps;
}

}  // namespace

double camera_mbps(const Show& show, const Production& production) {
  return FastestCameras(show).anywhere({.production = production.id});
}

double output_mbps(const Show& show, const Output& output) {
  return FastestCameras(show).on_every_layer(output);
}

std::map<Id, double> output_rates(const Show& show) {
  FastestCameras fastest(show);
  std::map<Id, double> rates;
  for (const auto& [id, output] : show.outputs) rates[id] = fastest.on_every_layer(output);
  return rates;
}

WorkerPlacement place_outputs(const Show& show, const NodeConfig& node, const WorkerPlacement& before) {
  FastestCameras fastest(show);
  std::vector<Load> loads;
  for (const auto& [id, output] : show.outputs) {
    if (output.delivery_to(node.id) != nullptr) loads.push_back({id, fastest.on_every_layer(output)});
    if (std::ranges::count(output.replicas, node.id) > 0)
      loads.push_back({id, fastest.on_every_layer(output) * static_cast<double>(output.deliveries.size())});
  }
  return place_on_workers(std::move(loads), node.workers, before);
}

std::map<Id, int> workers_needed(const Show& show, Sizing sizing) {
  FastestCameras fastest(show);
  std::map<Id, double> mbps = loads_mbps(show, fastest);
  std::map<Id, int> fewest;
  for (const auto& [id, node] : show.nodes) {
    double needed = mbps[id] / worker_mbps(node.role);
    if (node.role == Role::kVenue && sizing == Sizing::kHalfFull)
      needed = std::max(needed, sent_mbps(show, show.sites.at(node.venue()), fastest) / kSentMbps);
    fewest[id] = static_cast<int>(std::clamp<double>(std::ceil(needed), 1, kMaxWorkers));
  }
  if (sizing == Sizing::kFewestPorts) return fewest;
  std::map<Id, int> workers;
  for (const auto& [id, node] : show.nodes)
  {
    workers[id] = std::min(with_spares(node.role, with_neighbours(show, node, fewest)), kMaxWorkers);
    const char* f = getenv(node.role == Role::kVenue ? "FL_VW" : node.role == Role::kRouter ? "FL_RW" : "FL_XW");
    if (f) workers[id] = std::clamp<int>(std::lround(workers[id] * atof(f)), 1, kMaxWorkers);
  }
  return workers;
}

}  // namespace framelock
