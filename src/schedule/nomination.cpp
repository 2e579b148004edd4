#include "schedule/nomination.h"

#include <algorithm>
#include <vector>

namespace framelock::schedule {

std::optional<Nomination> nominate(const Seats& seats, const PerMember<Presence>& presence,
                                   const PerMember<Id>& wanted, std::span<const Id> spares,
                                   const std::function<bool(Id)>& is_ready) {
  const auto is_wanted = [&](Id router) { return std::ranges::count(wanted, router) > 0; };
  // The wanted router for which each seat is held, if any.
  PerMember<Id> held_for{};
  for (int place = 0; place < kMembers; ++place) {
    const Seat& seat = seats[place];
    if (is_wanted(seat.node)) {
      held_for[place] = seat.node;
    } else if (is_wanted(seat.stands_for) && !seats.place_of(seat.stands_for)) {
      held_for[place] = seat.stands_for;
    }
  }
  const auto may_come = [&](Id router) { return !seats.place_of(router) && is_ready(router); };

  for (int index = 0; index < kMembers; ++index) {
    const Id router = wanted[index];
    if (!may_come(router) || std::ranges::count(held_for, router) > 0) continue;
    // A silent seat goes first, since the stayers must both be there.
    const auto rank = [&](int place) {
      return std::tuple(held_for[place] == Id{}, presence[place], place == index);
    };
    const int place = std::ranges::max({0, 1, 2}, {}, rank);
    if (held_for[place] == Id{} &&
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
  return Nomination{*found, place, held_for[place]};
}

}  // namespace framelock::schedule
