#include "show/placing/holders.h"

#include <set>

#include "show/placing/carriers.h"

namespace framelock {
namespace {

/// Those that are about to get a seat or to step in count, so that they are within reach when they do.
std::set<Id> routers_of(const Show& show, const Production& production, Id hub) {
  std::set<Id> routers;
  for (const Id id : production.outputs) {
    const Output& output = show.outputs.at(id);
    routers.insert(output.replicas.begin(), output.replicas.end());
    routers.insert(output.relieved.begin(), output.relieved.end());
    if (output.reserve != Id{}) routers.insert(output.reserve);
  }
  const auto is_elsewhere = [&](Id router) { return show.nodes.at(router).site != hub; };
  if (std::ranges::all_of(routers, is_elsewhere)) return {};
  if (production.carriers.empty()) {
    routers.insert(production.routers.begin(), production.routers.end());
    routers.insert(production.wanted.begin(), production.wanted.end());
  }
  std::erase_if(routers, is_elsewhere);
  return routers;
}

/// It may be a small machine.
bool only_votes(const Show& show, Id router) {
  bool votes = false;
  for (const auto& [id, production] : show.productions) {
    if (std::ranges::count(carriers_of(production), router) > 0) return false;
    votes |= std::ranges::count(production.routers, router) > 0;
  }
  return votes;
}

}  // namespace

const std::vector<Id>& routers_for(const RoutersByGroup& routers, Id group) {
  static const std::vector<Id> kNone;
  const std::vector<Id>* own = lookup(routers, group);
  if (own == nullptr) own = lookup(routers, Id{});
  return own != nullptr ? *own : kNone;
}

RoutersByGroup users_at(const Show& show, Id hub) {
  std::map<Id, std::set<Id>> carriers;
  for (const auto& [id, production] : show.productions) {
    const std::set<Id> routers = routers_of(show, production, hub);
    if (routers.empty()) continue;
    for (const Id group : production.venues) carriers[group].insert(routers.begin(), routers.end());
  }
  RoutersByGroup in_order;
  for (const auto& entry : carriers) {
    std::ranges::copy_if(show.sites.at(hub).routers, std::back_inserter(in_order[entry.first]),
                         [&](Id router) { return entry.second.contains(router); });
  }
  return in_order;
}

std::vector<Id> reserves_at(const Show& show, Id hub, Id group, const std::vector<Id>& carriers) {
  std::vector<Id> routers = show.sites.at(hub).routers;
  std::erase_if(routers, [&](Id router) {
    return std::ranges::count(carriers, router) > 0 || show.nodes.at(router).is_drained ||
           only_votes(show, router);
  });
  // By a hash of the pair, so that groups share the work out, and a new router changes few of the choices.
  std::ranges::sort(routers, {}, [&](Id router) {
    const auto shares_zone = [&](Id carrier) {
      return show.nodes.at(router).shares_zone_with(show.nodes.at(carrier));
    };
    const std::array pair{group, router};
    return std::pair(std::ranges::any_of(carriers, shares_zone), XXH3_64bits(pair.data(), sizeof pair));
  });
  return routers;
}

}  // namespace framelock
