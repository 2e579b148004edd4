#include "node/electorate.h"

#include <algorithm>
#include <set>

namespace framelock {
namespace {

void add_gateways(const Show& show, const Production& production, std::set<Id>& visited,
                  std::set<Id>& gateways) {
  if (!visited.insert(production.id).second) return;
  for (const Id id : production.venues) {
    const Site& venue = show.sites.at(id);
    if (venue.is_cascade) {
      const Id upstream = show.outputs.at(venue.cameras.at(0)).production;
      add_gateways(show, show.productions.at(upstream), visited, gateways);
    } else {
      gateways.insert(venue.gateways.begin(), venue.gateways.end());
    }
  }
}

bool is_most(const std::vector<Id>& voters, const Electorate::Test& grants) {
  const std::ptrdiff_t twice = 2 * std::ranges::count_if(voters, grants);
  return !voters.empty() &&
         (twice > std::ssize(voters) || (twice == std::ssize(voters) && grants(voters[0])));
}

}  // namespace

bool Electorate::gives_lease(const Test& grants) const {
  return std::ranges::all_of(desks, grants) ||
         (std::ranges::any_of(desks, grants) &&
          (is_most(gateways, grants) || std::ranges::all_of(routers, grants)));
}

bool Electorate::shuts_out(const Test& has_promised, const Test& is_off) const {
  // A router needs its own vote too, and it takes two to decide a command.
  if (std::ranges::count_if(routers, std::not_fn(has_promised)) < 2) return true;
  const Test may_grant = [&](Id voter) { return !has_promised(voter) && !is_off(voter); };
  return std::ranges::none_of(desks, may_grant) || !gives_lease(may_grant);
}

Electorate electorate_of(const Show& show, const Production& production) {
  std::set<Id> visited;
  std::set<Id> gateways;
  add_gateways(show, production, visited, gateways);
  Electorate electorate{.version = show.version};
  for (const Id id : show.node_order) {
    const Role role = show.nodes.at(id).role;
    if (role == Role::kDesk) electorate.desks.push_back(id);
    if (role == Role::kRouter) electorate.routers.push_back(id);
    if (gateways.contains(id)) electorate.gateways.push_back(id);
  }
  return electorate;
}

}  // namespace framelock
