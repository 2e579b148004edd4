// Which of the routers that are starting may found a generation together, and in which seats.
#pragma once

#include <span>

#include "schedule/ledger.h"

namespace framelock::schedule {

/// What one life brings to a start.
struct Offer {
  Id node{};
  Life life;
  Starting terms;
  FrameNumber closing = 0;  ///< By its clock.
  const Ledger* ledger = nullptr;
  bool stands_in =
      false;  ///< It promises in place of a seat's router, which has offered less, and no ticket.
};

/// By the places that they would have. It holds no router twice.
using Gathering = PerMember<std::optional<Offer>>;

std::vector<Offer> offers_in(const Gathering& gathering);

/// By generation, and then by tick.
const Offer& most_advanced(std::span<const Offer> offers);

/// The seat whose ticket it holds in that ledger, unless its store is known to have fallen behind the ticket.
std::optional<int> seat_held(const Starting& terms, const Ledger& ledger);
int count_seats_held(std::span<const Offer> offers, const Ledger& ledger);

/// Whether the seat has changed hands, and none of these holds its new ticket or has seen its holder save.
bool may_be_untaken(const Seat& seat, std::span<const Offer> offers);

/// The holders of two or three tickets in the most advanced of the states. Two are joined by the router that
/// has that state, or else by the third seat's. Those that are `wanted` get the places that they have there.
/// Failing that, one holder with a leaver and its newcomer, which has never saved its ticket.
std::optional<Gathering> gather_holders(const std::vector<Offer>& offers, const PerMember<Id>& wanted);
/// Whether every seat's router has made an offer.
bool are_all_heard(std::span<const Offer> gathered);
/// Whether holders that have gathered need no order: every seat's router is there, or two vouch for each
/// other.
bool may_start(std::span<const Offer> gathered, const Point& note);
/// All the routers for which that era records a ticket, if two of them still hold theirs.
std::optional<Gathering> gather_era(std::span<const Offer> offers, const Era& era);
/// Those of these routers that have made an offer.
Gathering gather_routers(std::span<const Offer> offers, const PerMember<Id>& routers);

/// Seats the holders in a ledger that has just begun a generation. It came from their most advanced.
void seat_holders(Ledger& opening, const Gathering& gathering);
/// Seats those that hold that era's tickets. Another router's seat has none.
void seat_anew(Ledger& opening, const Gathering& gathering, const Era& era);

}  // namespace framelock::schedule
