#include "show/placing/cores.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "show/input_error.h"
#include "show/placing/carriers.h"
#include "show/placing/load.h"
#include "show/placing/placement.h"

namespace framelock {
namespace {

constexpr double kIdleCores = 0.08;
constexpr double kDeskCores = 0.4;
constexpr double kVoteCores = 0.01;

/// Each frame of a flow costs as much as so many more bits, whatever its size. A flow's weight includes them.
constexpr double kFrameMbits = 0.6;

// For each Mbit/s of weight, with its protection.
constexpr double kToTakeIn = 0.18e-3;    ///< RTP, at a gateway.
constexpr double kToSend = 0.265e-3;     ///< From a gateway, to one hub.
constexpr double kToHold = 0.17e-3;      ///< At a camera's holders in one hub, together.
constexpr double kToMake = 0.045e-3;     ///< At each replica.
constexpr double kToDeliver = 0.045e-3;  ///< At each replica, for each receiver.
constexpr double kToReceive = 0.145e-3;
constexpr double kToPlayOut = 0.18e-3;  ///< Each RTP stream.

constexpr std::size_t kHolders = 3;

double weight_of(const Show& show, double mbps, std::size_t flows) {
  return mbps + kFrameMbits * show.rate.per_second() * static_cast<double>(flows);
}

double weight_of(const Show& show, const Camera& camera) {
  const Flow* const sound = lookup(show.flows, camera.sound);
  return sound != nullptr ? weight_of(show, camera.mbps + sound->mbps, 2) : weight_of(show, camera.mbps, 1);
}

double sum_of_cameras(const Show& show, const std::vector<Id>& cameras) {
  double weight = 0;
  for (const Id camera : cameras) weight += weight_of(show, show.cameras.at(camera));
  return weight;
}

/// Each hub that has a replica of any of its outputs.
std::set<Id> hubs_of(const Show& show, const Production& production) {
  std::set<Id> hubs;
  for (const Id replica : replicas_of(show, production)) hubs.insert(show.nodes.at(replica).site);
  return hubs;
}

/// A twin is counted as if the other were dead.
void add_gateways(const Show& show, std::map<Id, double>& cores) {
  for (const auto& [id, mbps] : sent_by_venues(show)) {
    const Site& venue = show.sites.at(id);
    double all_mbps = 0;
    double taken = 0;
    for (const Id camera_id : venue.cameras) {
      const Camera& camera = show.cameras.at(camera_id);
      all_mbps += camera.mbps;
      if (std::holds_alternative<RtpSource>(camera.source)) taken += weight_of(show, camera);
    }
    const double sent = mbps > 0 ? mbps / all_mbps * sum_of_cameras(show, venue.cameras) : 0;
    for (const Id gateway : venue.gateways) cores[gateway] += kToTakeIn * taken + kToSend * sent;
  }
}

std::string productions_at(const Show& show, Id node) {
  std::vector<std::string> names;
  for (const Id id : show.production_order) {
    const Production& production = show.productions.at(id);
    const auto works_here = [&](Id output_id) {
      const Output& output = show.outputs.at(output_id);
      return std::ranges::count(output.replicas, node) > 0 || output.delivery_to(node) != nullptr;
    };
    const std::vector<Id>& sent = show.nodes.at(node).venues;
    if (std::ranges::count(production.routers, node) > 0 ||
        std::ranges::any_of(production.outputs, works_here) ||
        std::ranges::find_first_of(sent, production.venues) != sent.end())
      names.push_back(production.name);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

Id first_replica(const Show& show, const Output& output) {
  const Id to = output.deliveries.empty() ? output.replicas[0] : output.deliveries.front().receiver;
  return output.replicas[standby_of(show, output, show.nodes.at(to).site) == output.replicas[0] ? 1 : 0];
}

CoreCount::CoreCount(const Show& show) : show_(show), weights_(output_rates(show)) {
  for (auto& [id, weight] : weights_) {
    const Output& output = show.outputs.at(id);
    weight = weight_of(show, weight, output.initial.size());
    for (const SoundLevel& level : output.sound) weight += weight_of(show, level.format.mbps(), 1);
  }
  for (const auto& [id, production] : show.productions) {
    double usable = -sum_of_cameras(show, production.carried);
    for (const Id venue : production.venues) usable += sum_of_cameras(show, show.sites.at(venue).cameras);
    double made = 0;
    for (const Id output : production.outputs) made += weights_.at(output);
    // A program and a preview.
    warmth_[id] = made > 0 ? std::clamp(usable / made, 0.0, 2.0) : 0;
  }
}

double CoreCount::making(const Output& output) const {
  return weights_.at(output.id) * (kToMake + kToDeliver * static_cast<double>(output.deliveries.size()));
}

double CoreCount::holding(const Output& output) const {
  return kToHold * weights_.at(output.id) * warmth_.at(output.production);
}

double CoreCount::carrying(const Production& production) const {
  return kToHold * sum_of_cameras(show_, production.carried);
}

double CoreCount::of_output(const Output& output) const { return 2 * making(output) + holding(output); }

double CoreCount::of_production(const Production& production) const {
  double cores = 3 * kVoteCores + carrying(production);
  for (const Id output : production.outputs) cores += of_output(show_.outputs.at(output));
  return cores;
}

double CoreCount::of_delivery(const Output& output, const Delivery& delivery) const {
  const auto streams = static_cast<double>(std::ranges::count(delivery.rtp, output.id, &RtpOutput::flow));
  return weights_.at(output.id) * (kToReceive + kToPlayOut * streams);
}

/// The replicas in that hub hold a third each. Its other carriers share the rest, or failing those its
/// routers.
void CoreCount::share_among_holders(const Production& production, Id hub, const std::vector<Id>& replicas,
                                    double cores) {
  std::vector<Id> others = carriers_at(show_, production, hub);
  if (others.size() < kHolders) others = show_.sites.at(hub).routers;
  std::erase_if(others, [&](Id router) {
    return std::ranges::count(replicas, router) > 0 || show_.nodes.at(router).is_drained;
  });
  const double each =
      cores / static_cast<double>(std::clamp<std::size_t>(replicas.size() + others.size(), 1, kHolders));
  for (const Id replica : replicas) cores_[replica] += each;
  for (const Id other : others)
    cores_[other] +=
        (cores - each * static_cast<double>(replicas.size())) / static_cast<double>(others.size());
}

void CoreCount::add_output(const Output& output, double times) {
  first_cores_[first_replica(show_, output)] += times * of_output(output);
  std::map<Id, std::vector<Id>> by_hub;
  for (const Id replica : output.replicas) {
    cores_[replica] += times * making(output);
    by_hub[show_.nodes.at(replica).site].push_back(replica);
  }
  for (const auto& [hub, replicas] : by_hub)
    share_among_holders(show_.productions.at(output.production), hub, replicas, times * holding(output));
}

void CoreCount::add_production(const Production& production, double times) {
  for (const Id router : production.routers) cores_[router] += times * kVoteCores;
  for (const Id output : production.outputs) add_output(show_.outputs.at(output), times);
  for (const Id hub : hubs_of(show_, production))
    share_among_holders(production, hub, {}, times * carrying(production));
}

void CoreCount::add_delivery(const Output& output, const Delivery& delivery, double times) {
  cores_[delivery.receiver] += times * of_delivery(output, delivery);
}

double CoreCount::at(Id node) const {
  const double* const cores = lookup(cores_, node);
  return cores != nullptr ? *cores : 0;
}

double CoreCount::as_first_replica(Id router) const {
  const double* const cores = lookup(first_cores_, router);
  return cores != nullptr ? *cores : 0;
}

std::map<Id, double> busy_cores(const Show& show) {
  CoreCount count(show);
  for (const auto& [id, production] : show.productions) count.add_production(production, 1);
  for (const auto& [id, output] : show.outputs) {
    for (const Delivery& delivery : output.deliveries) count.add_delivery(output, delivery, 1);
  }
  std::map<Id, double> cores;
  for (const auto& [id, node] : show.nodes)
    cores[id] = node.role == Role::kDesk ? kDeskCores : kIdleCores + count.at(id);
  add_gateways(show, cores);
  return cores;
}

std::vector<CoreShortage> find_core_shortages(const Show& show) {
  std::vector<CoreShortage> shortages;
  if (std::ranges::none_of(show.nodes, [](const auto& node) { return node.second.cores > 0; }))
    return shortages;
  const std::map<Id, double> cores = busy_cores(show);
  for (const Id id : show.node_order) {
    const NodeConfig& node = show.nodes.at(id);
    const double busy = cores.at(id);
    if (node.cores == 0 || kCoreMargin * busy <= node.cores) continue;
    shortages.push_back(
        {.node = id,
         .busy = busy,
         .is_overload = busy > node.cores,
         .text = fmt::format("{} has {} core{}, and {} would keep {:.1f} busy; give it {:.0f}, "
                             "or give some of its work to another {}",
                             node.name, node.cores, node.cores > 1 ? "s" : "", productions_at(show, id), busy,
                             std::ceil(kCoreMargin * busy),
                             node.role == Role::kVenue ? "gateway" : role_name(node.role))});
  }
  return shortages;
}

void check_cores(const Show* running, const Show& next) {
  std::map<Id, double> fullness_before;
  if (running != nullptr) {
    for (const CoreShortage& shortage : find_core_shortages(*running))
      fullness_before[shortage.node] = shortage.busy / running->nodes.at(shortage.node).cores;
  }
  std::vector<std::string> causes;
  for (const CoreShortage& shortage : find_core_shortages(next)) {
    constexpr double kRounding = 1e-9;
    const double fullness = shortage.busy / next.nodes.at(shortage.node).cores;
    if (shortage.is_overload && fullness > fullness_before[shortage.node] + kRounding)
      causes.push_back(shortage.text);
  }
  if (!causes.empty()) throw InputError(fmt::format("the show does not fit: {}", fmt::join(causes, "\n  ")));
}

}  // namespace framelock
