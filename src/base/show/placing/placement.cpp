#include "show/placing/placement.h"

#include <algorithm>
#include <charconv>
#include <limits>
#include <unordered_map>

#include "show/placing/carriers.h"

namespace framelock {
namespace {

/// The cameras of a production, one from each venue in turn, so that the venues share the first pictures.
std::vector<Id> cameras_across_venues(const Show& show, const Production& production) {
  std::vector<Id> cameras;
  for (std::size_t rank = 0, before = 1; cameras.size() != before; ++rank) {
    before = cameras.size();
    for (const Id venue : production.venues) {
      const auto& own = show.sites.at(venue).cameras;
      if (rank < own.size()) cameras.push_back(own[rank]);
    }
  }
  return cameras;
}

/// The number that ends a name deals numbered outputs round evenly. Other names fall by their hash.
std::uint32_t turn_of(std::string_view output) {
  auto turn = static_cast<std::uint32_t>(id_of(output));
  const std::string_view digits = output.substr(output.find_last_not_of("0123456789") + 1);
  std::from_chars(digits.begin(), digits.end(), turn);
  return turn;
}

std::ptrdiff_t count_in_hub(const Show& show, const std::array<Id, 3>& routers, Id hub) {
  return std::ranges::count_if(
      routers, [&](Id router) { return router != Id{} && show.nodes.at(router).site == hub; });
}

}  // namespace

std::vector<Id> RouterPlacement::hubs_for(Id home, const std::vector<Id>& delivery_hubs) const {
  std::vector<Id> hubs = show_.hub_order;
  std::erase_if(hubs, [&](Id hub) { return hub != home && show_.sites.at(hub).routers.empty(); });
  std::ranges::stable_sort(hubs, {},
                           [&](Id hub) { return std::pair(hub != home, show_.usual_delay(home, hub)); });
  for (const Id delivery : delivery_hubs) {
    const auto found = std::ranges::find(hubs, delivery);
    if (found == hubs.end() || delivery == home) continue;
    std::rotate(hubs.begin() + 1, found, found + 1);
    break;
  }
  return hubs;
}

std::optional<std::array<Id, 3>> RouterPlacement::choose(Survive survive, Id home,
                                                         const std::vector<Id>& delivery_hubs,
                                                         std::array<Id, 3> kept) {
  std::vector<Id> hubs = survive == Survive::kHub ? hubs_for(home, delivery_hubs) : std::vector(3, home);
  if (hubs.size() < kept.size()) return std::nullopt;
  // `hubs` ends up with those that have yet to get a seat. The first seat is the home hub's.
  for (std::size_t member = 0; member < kept.size(); ++member) {
    const bool lacks_home = survive == Survive::kHub && member > 0 && kept[0] == Id{};
    const Id hub = kept[member] == Id{} ? Id{} : show_.nodes.at(kept[member]).site;
    const auto found = std::ranges::find(hubs, hub);
    if (found == hubs.end() || (member == 0 && hub != home) || (lacks_home && hub == home)) {
      kept[member] = Id{};
    } else {
      hubs.erase(found);
    }
  }
  auto hub = hubs.begin();
  for (Id& seat : kept) {
    if (seat != Id{}) continue;
    std::vector<Id> free = show_.sites.at(*hub++).routers;
    std::erase_if(free, [&](Id router) { return std::ranges::count(kept, router) > 0; });
    if (free.empty()) return std::nullopt;
    seat = std::ranges::min(free, {}, [&](Id router) { return work_[router]; });
  }
  return kept;
}

void RouterPlacement::member(Survive survive, const std::array<Id, 3>& routers) {
  // In sixths of a production's outputs. A member that only votes counts a little, to spread those too.
  const auto shares = survive == Survive::kHub ? std::array{6, 6, 1} : std::array{4, 4, 4};
  for (std::size_t member = 0; member < routers.size(); ++member) work_[routers[member]] += shares[member];
}

std::array<Id, 3> still_routers(const Show& show, const std::array<Id, 3>* pinned) {
  std::array<Id, 3> routers = pinned != nullptr ? *pinned : std::array<Id, 3>{};
  for (Id& router : routers) {
    const NodeConfig* node = lookup(show.nodes, router);
    if (node == nullptr || node->role != Role::kRouter) router = Id{};
  }
  return routers;
}

bool share_a_hub(const Show& show, const std::array<Id, 3>& routers) {
  return std::ranges::any_of(routers, [&](Id router) {
    return router != Id{} && count_in_hub(show, routers, show.nodes.at(router).site) > 1;
  });
}

bool holds_production(const Show& show, Id router) {
  return std::ranges::any_of(show.productions, [&](const auto& each) {
    return std::ranges::count(each.second.routers, router) > 0;
  });
}

std::array<Id, 3> choose_catalogue(const Show& show, std::array<Id, 3> kept, const std::set<Id>& vacated) {
  std::vector<Id> routers;
  for (const Id production : show.production_order)
    std::ranges::copy(show.productions.at(production).routers, std::back_inserter(routers));
  for (const Id hub : show.hub_order)
    std::ranges::copy(show.sites.at(hub).routers, std::back_inserter(routers));
  const auto is_vacated = [&](Id router) { return vacated.contains(router); };
  std::erase_if(routers, is_vacated);
  std::ranges::replace_if(kept, is_vacated, Id{});
  for (Id& seat : kept) {
    if (seat != Id{}) continue;
    std::erase_if(routers, [&](Id router) { return std::ranges::count(kept, router) > 0; });
    seat = std::ranges::min(routers, {},
                            [&](Id router) { return count_in_hub(show, kept, show.nodes.at(router).site); });
  }
  return kept;
}

std::array<Id, 2> choose_replicas(const Show& show, Survive survive, const Production& production,
                                  std::string_view output) {
  if (!production.carriers.empty()) return deal_replicas(show, production, turn_of(output));
  if (survive == Survive::kHub) return {production.routers[0], production.routers[1]};
  const std::uint32_t turn = turn_of(output);
  return {production.routers[(turn + 2) % 3], production.routers[turn % 3]};
}

Id standby_of(const Show& show, const Output& output, Id hub) {
  const auto distance = [&](Id replica) {
    const Id site = show.nodes.at(replica).site;
    return std::pair(site != hub, show.usual_delay(site, hub));
  };
  const auto [one, other] = output.replicas;
  if (distance(one) != distance(other)) return distance(one) > distance(other) ? one : other;
  // Three outputs in a row have each router once in each place, so the place changes only after every third.
  const auto round = show.productions.at(output.production).turn + (turn_of(output.first_name) + 2) / 3;
  return output.replicas.at(round % 2);
}

void choose_initial_cameras(Show& show) {
  std::unordered_map<Id, int> uses;
  for (const auto& [id, output] : show.outputs) {
    for (const Id camera : output.initial) ++uses[camera];
  }
  for (const Id id : show.production_order) {
    const Production& production = show.productions.at(id);
    const std::vector<Id> usable = cameras_across_venues(show, production);
    for (const Id output_id : production.outputs) {
      Output& output = show.outputs.at(output_id);
      for (Id& chosen : output.initial) {
        if (chosen != Id{}) continue;
        // The first of the least used.
        int fewest = std::numeric_limits<int>::max();
        for (auto camera = usable.begin(); camera != usable.end() && fewest > 0; ++camera) {
          if (uses[*camera] >= fewest || format_conflict(output, show.cameras.at(*camera))) continue;
          chosen = *camera;
          fewest = uses[chosen];
        }
        ++uses[chosen];
      }
    }
  }
}

}  // namespace framelock
