#include "schedule/nomination.h"

#include <algorithm>
#include <vector>

namespace framelock::schedule {

PerMember<Id> held_for(const Seats& seats, const PerMember<Id>& wanted, std::span<const Id> spares) {
  const auto is_wanted = [&](Id router) { return std::ranges::count(wanted, router) > 0; };
  PerMember<Id> owners{};
  for (int place = 0; place < kMembers; ++place) {
    const Seat& seat = seats[place];
    if (is_wanted(seat.node)) {
      owners[place] = seat.node;
    } else if (std::ranges::count(spares, seat.node) > 0 && is_wanted(seat.stands_for) &&
               !seats.place_of(seat.stands_for)) {
      owners[place] = seat.stands_for;
    }
  }
  return owners;
}

std::optional<Nomination> nominate(const Seats& seats, const PerMember<Presence>& presence,
                                   const PerMember<Id>& wanted, std::span<const Id> spares,
                                   const std::function<bool(Id)>& is_ready) {
  const PerMember<Id> owners = held_for(seats, wanted, spares);
  const auto may_come = [&](Id router) { return !seats.place_of(router) && is_ready(router); };

  for (int index = 0; index < kMembers; ++index) {
    const Id router = wanted[index];
    if (!may_come(router) || std::ranges::count(owners, router) > 0) continue;
    // A silent seat goes first, since the stayers must both be there.
    const auto rank = [&](int place) {
      return std::tuple(owners[place] == Id{}, presence[place], place == index);
    };
    const int place = std::ranges::max(std::array{0, 1, 2}, {}, rank);
    if (owners[place] == Id{} &&
        (presence[place] != Presence::kHeard || std::ranges::count(presence, Presence::kDead) == 0))
      return Nomination{router, place, router};
  }

  const auto* dead = std::ranges::find(presence, Presence::kDead);
  if (dead == presence.end()) return std::nullopt;
  const int place = static_cast<int>(dead - presence.begin());
  std::vector<Id> candidates(wanted.begin(), wanted.end());
  candidates.insert(candidates.end(), spares.begin(), spares.end());
  const auto found = std::ranges::find_if(candidates, may_come);
  if (found == candidates.end()) return std::nullopt;
  return Nomination{*found, place, owners[place]};
}

}  // namespace framelock::schedule
