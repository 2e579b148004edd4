#include "plan/bandwidth.h"

#include <algorithm>
#include <functional>
#include <set>

#include "show/load.h"

namespace framelock {
namespace {

/// IP, UDP, the media header and the authentication tag.
constexpr double kHeaderBytes = 100;

/// What one hub may ask of the venues.
struct Demand {
  std::set<Id> carried;
  std::map<Id, std::size_t> choices_at_venue;  ///< How many more of each venue's cameras may be warm at once.
  std::size_t choices = 0;                     ///< The same, over all venues.
};

std::map<Id, Demand> demand_of_hubs(const Show& show) {
  std::map<Id, Demand> demands;
  for (const auto& [id, production] : show.productions) {
    // A camera that is warm on one output is warm on all, so each hub with a replica takes them all.
    std::set<Id> hubs;
    std::size_t choices = 0;
    for (const Id output_id : production.outputs) {
      const Output& output = show.outputs.at(output_id);
      choices += 2 * output.initial.size();
      for (const Id replica : output.replicas) hubs.insert(show.nodes.at(replica).site);
    }
    for (const Id hub : hubs) {
      Demand& demand = demands[hub];
      demand.carried.insert(production.carried.begin(), production.carried.end());
      demand.choices += choices;
      for (const Id venue : production.venues) demand.choices_at_venue[venue] += choices;
    }
  }
  return demands;
}

/// Keeps the `count` largest rates, and returns their sum.
double keep_largest(std::vector<double>& rates, std::size_t count) {
  std::ranges::sort(rates, std::greater{});
  rates.resize(std::min(count, rates.size()));
  double sum = 0;
  for (const double rate : rates) sum += rate;
  return sum;
}

void add_cameras(const Show& show, Id hub, const Demand& demand, std::map<Id, Bandwidth>& sites) {
  std::vector<double> chosen_anywhere;
  for (const auto& [venue, choices] : demand.choices_at_venue) {
    double carried = 0;
    std::vector<double> chosen;
    for (const Id camera : show.sites.at(venue).cameras) {
      const double mbps = show.cameras.at(camera).mbps;
      if (demand.carried.contains(camera)) {
        carried += mbps;
      } else {
        chosen.push_back(mbps);
      }
    }
    sites[venue].out_mbps += carried + keep_largest(chosen, choices);
    sites[hub].in_mbps += carried;
    chosen_anywhere.insert(chosen_anywhere.end(), chosen.begin(), chosen.end());
  }
  sites[hub].in_mbps += keep_largest(chosen_anywhere, demand.choices);
}

void add_outputs(const Show& show, const Production& production, std::map<Id, Bandwidth>& sites) {
  const double layer_mbps = camera_mbps(show, production);
  for (const Id id : production.outputs) {
    const Output& output = show.outputs.at(id);
    const double mbps = layer_mbps * static_cast<double>(output.initial.size());
    for (const Id replica : output.replicas) {
      for (const Delivery& delivery : output.deliveries) {
        const Id from = show.nodes.at(replica).site;
        const Id to = show.nodes.at(delivery.receiver).site;
        if (from == to) continue;
        sites[from].out_mbps += mbps;
        sites[to].in_mbps += mbps;
      }
    }
  }
}

}  // namespace

std::map<Id, Bandwidth> peak_bandwidth(const Show& show) {
  std::map<Id, Bandwidth> sites;
  for (const auto& [hub, demand] : demand_of_hubs(show)) add_cameras(show, hub, demand, sites);
  for (const auto& [id, production] : show.productions) add_outputs(show, production, sites);

  const double copies = show.protection == Protection::kCoded ? kCodedExpansion : show.paths;
  const double on_the_wire = copies * show.mtu / (show.mtu - kHeaderBytes);
  for (const auto& [id, site] : show.sites) {
    sites[id].in_mbps *= on_the_wire;
    sites[id].out_mbps *= on_the_wire;
  }
  return sites;
}

}  // namespace framelock
