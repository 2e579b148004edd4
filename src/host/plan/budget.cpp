#include "plan/budget.h"

#include <algorithm>
#include <set>

#include "schedule/timing.h"
#include "show/crossing.h"

namespace framelock {
namespace {

/// Jitter, making 24 proxies at the venue, and drawing them in a console with no GPU (journal/console.md).
constexpr Duration kProxyHandling = 70ms;

/// That of the venue's slowest camera.
Duration intake_at(const Show& show, Id venue, bool counts_latency = true) {
  Duration longest{};
  for (const Id camera : show.sites.at(venue).cameras) {
    const Duration left_out = counts_latency ? 0ns : stated_latency(show.cameras.at(camera));
    longest = std::max(longest, show.flows.at(camera).intake - left_out);
  }
  return longest;
}

Supply supply_at(const Show& show, Id venue) {
  const auto scans = [&](Id camera) { return Supply(show.rate, show.flows.at(camera)).is_scanned(); };
  return std::ranges::any_of(show.sites.at(venue).cameras, scans) ? Supply::scanned(show.rate)
                                                                  : Supply::whole(show.rate);
}

/// From a frame's being whole at the venue to its leaving a replica, with any one path lost.
Duration crossing_time(const Show& show, Id venue, Id hub) {
  return least_crossing_time(supply_at(show, venue), usual_ways(show, venue, hub));
}

Id farthest_venue(const Show& show, const std::vector<Id>& venues, Id hub) {
  return std::ranges::max(venues, {},
                          [&](Id venue) { return intake_at(show, venue) + crossing_time(show, venue, hub); });
}

/// Those from which a console gets the production's pictures. A cascade's come from its own cameras.
std::vector<Id> venues_seen(const Show& show, const Production& production) {
  std::vector<Id> venues;
  for (const Id venue : production.venues) {
    const Site& site = show.sites.at(venue);
    const auto seen =
        site.is_cascade ? venues_seen(show, show.productions.at(show.outputs.at(site.cameras[0]).production))
                        : std::vector{venue};
    venues.insert(venues.end(), seen.begin(), seen.end());
  }
  return venues;
}

}  // namespace

Budget budget_of(const Show& show, const Production& production) {
  Budget budget{.lead = schedule::usual_lead(show, production)};
  std::set<Id> hubs;
  for (const Id output : production.outputs) {
    for (const Id replica : show.outputs.at(output).replicas) {
      const Id hub = show.nodes.at(replica).site;
      if (!hubs.insert(hub).second) continue;
      const Id venue = farthest_venue(show, production.venues, hub);
      const Duration crossing = crossing_time(show, venue, hub);
      if (intake_at(show, venue) + crossing <= budget.intake + budget.way + budget.sending) continue;
      budget.intake = intake_at(show, venue);
      budget.farthest_venue = venue;
      budget.sending = least_crossing_time(supply_at(show, venue), std::array{Duration{}});
      budget.way = crossing - budget.sending;
    }
  }
  budget.in_hand = production.final_delay() - budget.intake - budget.way - budget.sending;
  return budget;
}

std::set<std::pair<std::string, Duration>> playout_times(const Show& show, const Production& production) {
  std::set<std::pair<std::string, Duration>> times;
  for (const Id output : production.outputs) {
    for (const Delivery& delivery : show.outputs.at(output).deliveries)
      times.emplace(show.name_of(delivery.receiver), production.final_delay() + delivery.window);
  }
  return times;
}

Duration latency_allowed(const Show& show, const Production& production, Id venue) {
  Duration crossing{};
  for (const Id output : production.outputs) {
    for (const Id replica : show.outputs.at(output).replicas) {
      crossing = std::max(crossing, crossing_time(show, venue, show.nodes.at(replica).site));
    }
  }
  return production.final_delay() - intake_at(show, venue, false) - crossing;
}

Duration delay_to_cut_on_sight(const Show& show, const Production& production, Id hub) {
  const auto way_to = [&](Id router) { return show.usual_delay(hub, show.nodes.at(router).site); };
  // The frame stays on screen for a period, and the take must then reach one router before its slot closes.
  const Id venue = farthest_venue(show, venues_seen(show, production), hub);
  const Duration seen =
      intake_at(show, venue) + show.usual_delay(venue, hub) + kProxyHandling + show.rate.period();
  return seen + way_to(std::ranges::min(production.routers, {}, way_to)) +
         schedule::usual_lead(show, production);
}

}  // namespace framelock
