#include "show/placing/seats.h"

#include <algorithm>

#include "show/placing/placement.h"

namespace framelock {
namespace {

constexpr Duration kLocalWindow = 10ms;
constexpr Duration kRemoteWindowMargin = 30ms;

/// Empties the places of the others.
Routers only(Routers routers, const std::function<bool(Id)>& stays) {
  std::ranges::replace_if(routers, std::not_fn(stays), Id{});
  return routers;
}

/// Fills the empty places with those of `others` that have none, each in its own place if that is empty.
Routers filled(Routers routers, const Routers& others) {
  for (std::size_t place = 0; place < routers.size(); ++place) {
    if (routers[place] == Id{} && !is_among(routers, others[place])) routers[place] = others[place];
  }
  for (const Id other : others) {
    auto* const empty = std::ranges::find(routers, Id{});
    if (empty != routers.end() && !is_among(routers, other)) *empty = other;
  }
  return routers;
}

/// A wanted router that has no seat is stood in for by one that has. When one seat changes hands, every
/// output so keeps at least one of its replicas.
void seat(Show& show, Production& production, const Routers& routers) {
  production.routers = routers;
  if (!production.carriers.empty()) return;
  const Routers& wanted = production.wanted;
  const Routers acting = filled(only(wanted, std::bind_front(is_among, routers)), routers);
  for (const Id id : production.outputs) {
    Output& output = show.outputs.at(id);
    for (Id& replica : output.replicas)
      replica = acting.at(std::ranges::find(wanted, replica) - wanted.begin());
    for (Delivery& delivery : output.deliveries) {
      if (delivery.is_window_set) continue;
      delivery.window =
          std::max(delivery.window, default_window(show, output, show.nodes.at(delivery.receiver).site));
    }
  }
}

}  // namespace

Production catalogue_of(const Show& show) {
  return {.id = kReservedId,
          .name = "catalogue",
          .routers = show.catalogue,
          .wanted = show.wanted_catalogue,
          .spares = show.catalogue_spares,
          .are_spares_named = show.are_catalogue_spares_named};
}

ShowPtr with_seats(const ShowPtr& file, const std::map<Id, Routers>& seats) {
  std::shared_ptr<Show> show;
  for (const auto& [id, seated] : seats) {
    const Production* production = lookup(file->productions, id);
    if (production == nullptr && id != kReservedId) continue;
    const Routers& wanted = production != nullptr ? production->wanted : file->wanted_catalogue;
    const Routers routers = filled(still_routers(*file, &seated), wanted);
    if (routers == wanted) continue;
    if (!show) show = std::make_shared<Show>(*file);
    if (production != nullptr) {
      seat(*show, show->productions.at(id), routers);
    } else {
      show->catalogue = routers;
    }
  }
  return show ? show : file;
}

std::vector<Id> possible_routers(const Production& production) {
  std::vector<Id> routers = production.spares;
  routers.insert(routers.begin(), production.wanted.begin(), production.wanted.end());
  for (const Id router : production.routers) {
    if (std::ranges::count(routers, router) == 0) routers.push_back(router);
  }
  return routers;
}

Routers starters_of(const Production& production, const std::function<bool(Id)>& is_here) {
  return filled(filled(only(production.routers, is_here), only(production.wanted, is_here)),
                production.wanted);
}

std::vector<Id> spares_for(const Show& show, const Production& production, Id dead) {
  std::vector<Id> spares = possible_routers(production);
  std::erase_if(spares, [&](Id router) { return is_among(production.routers, router); });
  const NodeConfig* lost = lookup(show.nodes, dead);
  const auto elsewhere = std::stable_partition(spares.begin(), spares.end(), [&](Id router) {
    return lost == nullptr || show.nodes.at(router).site == lost->site;
  });
  if (!production.are_spares_named) spares.erase(elsewhere, spares.end());
  return spares;
}

Duration default_window(const Show& show, const Output& output, Id site) {
  Duration window = kLocalWindow;
  for (const Id replica : output.replicas) {
    const Id hub = show.nodes.at(replica).site;
    if (hub != site) window = std::max(window, show.usual_delay(hub, site) + kRemoteWindowMargin);
  }
  return window;
}

std::string_view loss_by_order(std::size_t routers_away) {
  return routers_away == 2
             ? "may lose its last acknowledged switches, bookings and locks"
             : "loses the cameras, bookings and locks that only those have, and their as-run log "
               "until they are back";
}

std::string list_names(const Show& show, std::span<const Id> nodes) {
  std::string text;
  for (std::size_t at = 0; at < nodes.size(); ++at)
    text += (at == 0 ? "" : at + 1 < nodes.size() ? ", " : " and ") + show.name_of(nodes[at]);
  return text;
}

}  // namespace framelock
