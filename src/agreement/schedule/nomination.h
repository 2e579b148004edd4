// Which router should take which seat from another. Any choice is safe, so this is only policy.
#pragma once

#include <functional>
#include <span>

#include "schedule/seats.h"

namespace framelock::schedule {

/// A spare takes a seat whose router neither stayer has heard for this long.
inline constexpr Duration kDeadAfter = 30s;
inline constexpr Duration kLeastSilence = 1s;

struct Nomination {
  Id node{};
  int place = 0;
  Id stands_for{};
};

/// How long a seat has been unheard.
enum class Presence : std::uint8_t { kHeard, kSilent, kDead };

/// The wanted router for which each seat is held, by itself or by one of the spares, or else Id{}.
PerMember<Id> held_for(const Seats& seats, const PerMember<Id>& wanted, std::span<const Id> spares);

/// A dead seat goes to the first router that is ready, of those that are wanted and then the spares.
/// Otherwise a wanted router takes the seat of one that no longer is. A spare keeps its seat when the router
/// returns.
std::optional<Nomination> nominate(const Seats& seats, const PerMember<Presence>& presence,
                                   const PerMember<Id>& wanted, std::span<const Id> spares,
                                   const std::function<bool(Id)>& is_ready);

}  // namespace framelock::schedule
