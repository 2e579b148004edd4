#include "plan/budget.h"

#include <algorithm>
#include <set>

#include "schedule/timing.h"

namespace framelock {
namespace {

/// Jitter, making 24 proxies at the venue, and drawing them in a console with no GPU (journal/console.md).
constexpr Duration kProxyHandling = 70ms;
/// The least in which a router sends a frame on.
constexpr Duration kRouterSending = 5ms;

Id farthest_venue(const Show& show, const Production& production, Id hub) {
  return std::ranges::max(production.venues, {}, [&](Id venue) { return show.usual_delay(venue, hub); });
}

}  // namespace

Budget budget_of(const Show& show, const Production& production) {
  Budget budget{.sending = show.rate.period() + kRouterSending,
                .lead = schedule::usual_lead(show, production)};
  std::set<Id> hubs;
  for (const Id output : production.outputs) {
    for (const Id replica : show.outputs.at(output).replicas) {
      const Id hub = show.nodes.at(replica).site;
      if (!hubs.insert(hub).second) continue;
      const Id venue = farthest_venue(show, production, hub);
      if (budget.farthest_venue != Id{} && show.usual_delay(venue, hub) <= budget.way) continue;
      budget.farthest_venue = venue;
      budget.way = show.usual_delay(venue, hub);
    }
  }
  budget.in_hand = production.final_delay() - budget.way - budget.sending;
  return budget;
}

Duration delay_to_cut_on_sight(const Show& show, const Production& production, Id hub) {
  const auto way_to = [&](Id router) { return show.usual_delay(hub, show.nodes.at(router).site); };
  // The frame stays on screen for a period, and the take must then reach one router before its slot closes.
  const Duration seen =
      show.usual_delay(farthest_venue(show, production, hub), hub) + kProxyHandling + show.rate.period();
  return seen + way_to(std::ranges::min(production.routers, {}, way_to)) +
         schedule::usual_lead(show, production);
}

}  // namespace framelock
