#include "show/placing/carriers.h"

#include <set>

#include "show/crossing.h"

namespace framelock {
namespace {

/// Across a hub's own network, and through the turn of the thread that reads it.
constexpr Duration kLocalWay = 3ms;
/// Versions may follow each other faster than outputs change hands.
constexpr std::size_t kMostRelieved = 4;

bool has(const auto& ids, Id id) { return std::ranges::find(ids, id) != ids.end(); }

/// In the order in which they are named. A drained router counts only for want of others.
std::vector<std::vector<Id>> carriers_by_hub(const Show& show, const Production& production) {
  std::vector<Id> carriers = production.carriers;
  const auto is_drained = [&](Id router) { return show.nodes.at(router).is_drained; };
  if (std::ssize(carriers) - std::ranges::count_if(carriers, is_drained) >= 2)
    std::erase_if(carriers, is_drained);
  std::vector<std::vector<Id>> hubs;
  for (const Id router : carriers) {
    const auto site_of = [&](const std::vector<Id>& hub) { return show.nodes.at(hub.front()).site; };
    const auto hub = std::ranges::find(hubs, show.nodes.at(router).site, site_of);
    (hub != hubs.end() ? *hub : hubs.emplace_back()).push_back(router);
  }
  return hubs;
}

std::vector<Id> relieved_of(const Show& show, const Output& was, const Output& output) {
  std::vector<Id> routers = makers_of(was);
  std::erase_if(routers, [&](Id router) { return !show.nodes.contains(router) || may_make(output, router); });
  routers.resize(std::min(routers.size(), kMostRelieved));
  return routers;
}

}  // namespace

std::vector<Id> carriers_of(const Production& production) {
  return production.carriers.empty() ? std::vector(production.routers.begin(), production.routers.end())
                                     : production.carriers;
}

std::vector<Id> carriers_at(const Show& show, const Production& production, Id hub) {
  std::vector<Id> routers = carriers_of(production);
  std::erase_if(routers, [&](Id router) { return show.nodes.at(router).site != hub; });
  return routers;
}

bool may_make(const Output& output, Id router) {
  return has(output.replicas, router) || (router == output.reserve && router != Id{}) ||
         has(output.relieved, router);
}

std::vector<Id> makers_of(const Output& output) {
  std::vector<Id> routers(output.replicas.begin(), output.replicas.end());
  if (output.reserve != Id{}) routers.push_back(output.reserve);
  routers.insert(routers.end(), output.relieved.begin(), output.relieved.end());
  return routers;
}

bool may_make_any(const Show& show, const Production& production, Id router) {
  return std::ranges::any_of(production.outputs,
                             [&](Id output) { return may_make(show.outputs.at(output), router); });
}

std::vector<Id> replicas_of(const Show& show, const Production& production) {
  std::vector<Id> routers;
  for (const Id output : production.outputs) {
    for (const Id replica : show.outputs.at(output).replicas) {
      if (!has(routers, replica)) routers.push_back(replica);
    }
  }
  return routers;
}

std::array<Id, 2> deal_replicas(const Show& show, const Production& production, std::uint32_t turn) {
  const std::vector<std::vector<Id>> hubs = carriers_by_hub(show, production);
  const std::vector<Id>& home = hubs.front();
  const std::size_t place = turn;
  if (hubs.size() == 1) return {home[(place + home.size() - 1) % home.size()], home[place % home.size()]};
  const std::size_t others = hubs.size() - 1;
  const std::vector<Id>& away = hubs[1 + place % others];
  return {home[place % home.size()], away[place / others % away.size()]};
}

void choose_reserves(Show& show) {
  for (auto& entry : show.outputs) {
    Output& output = entry.second;
    const auto hub_of = [&](Id router) { return show.nodes.at(router).site; };
    std::vector<Id> others = show.productions.at(output.production).carriers;
    std::erase_if(others, [&](Id router) {
      return has(output.replicas, router) || show.nodes.at(router).is_drained ||
             std::ranges::count(output.replicas, hub_of(router), hub_of) == 0;
    });
    // By a hash of the two, so that a dead router's outputs are spread, and a new router changes few.
    const auto score = [&](Id router) {
      return XXH32(&router, sizeof router, static_cast<std::uint32_t>(output.id));
    };
    output.reserve = others.empty() ? Id{} : std::ranges::max(others, {}, score);
  }
}

Duration way_to_carrier(const Show& show, Id voter, Id hub) {
  const Id site = show.nodes.at(voter).site;
  // It goes on every path, of which the best is taken to be lost.
  return kLocalWay + (site == hub ? 0ns : two_quickest(usual_ways(show, site, hub)).second);
}

Duration way_to_carriers(const Show& show, const Production& production) {
  std::set<Id> hubs;
  for (const Id router : production.carriers) hubs.insert(show.nodes.at(router).site);
  Duration longest{};
  for (const Id hub : hubs) {
    std::array<Duration, 3> ways{};
    std::ranges::transform(production.wanted, ways.begin(),
                           [&](Id voter) { return way_to_carrier(show, voter, hub); });
    std::ranges::sort(ways);
    // The loss of a hub's own voter is like the loss of that hub, which the other replica covers.
    const bool is_covered = hubs.size() > 1 && ways[0] == kLocalWay;
    longest = std::max(longest, ways[is_covered ? 0 : 1]);
  }
  return longest;
}

ShowPtr with_relieved(const ShowPtr& show, const Show& before,
                      const std::function<bool(Id production)>& goes_on) {
  std::shared_ptr<Show> next;
  for (const auto& [id, production] : show->productions) {
    const Production* earlier = lookup(before.productions, id);
    if (earlier == nullptr || earlier->added != production.added || !goes_on(id)) continue;
    for (const Id output : production.outputs) {
      const Output* was = lookup(before.outputs, output);
      if (was == nullptr) continue;
      std::vector<Id> routers = relieved_of(*show, *was, show->outputs.at(output));
      if (routers.empty()) continue;
      if (!next) next = std::make_shared<Show>(*show);
      next->outputs.at(output).relieved = std::move(routers);
    }
  }
  return next ? next : show;
}

}  // namespace framelock
