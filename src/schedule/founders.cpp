#include "schedule/founders.h"

#include <set>
#include <utility>

#include "schedule/vouching.h"

namespace framelock::schedule {
namespace {

/// Gives each its place in `wanted`, and the rest whatever is left.
Gathering arrange(const Gathering& by_seat, const PerMember<Id>& wanted) {
  const std::vector<Offer> offers = offers_in(by_seat);
  const auto is_wanted = [&](const Offer& offer) { return std::ranges::count(wanted, offer.node) > 0; };
  return std::ranges::all_of(offers, is_wanted) ? gather_routers(offers, wanted) : by_seat;
}

bool holds_ticket_of(const Era& era, const Gathering& gathering, int place) {
  return gathering[place] && gathering[place]->terms.drawn == DrawnTicket{era.number, era.tickets[place]};
}

}  // namespace

std::vector<Offer> offers_in(const Gathering& gathering) {
  std::vector<Offer> offers;
  for (const std::optional<Offer>& offer : gathering) {
    if (offer) offers.push_back(*offer);
  }
  return offers;
}

const Offer& most_advanced(std::span<const Offer> offers) {
  const auto rank = [](const Offer& offer) {
    return std::pair(offer.ledger->generation, offer.ledger->next);
  };
  return *std::ranges::max_element(offers, {}, rank);
}

std::optional<int> seat_held(const Starting& terms, const Ledger& ledger) {
  const std::optional<int> place = ledger.state.seats.place_of(terms.ticket);
  if (!place || !ledger.do_tickets_count()) return std::nullopt;
  return terms.number >= ledger.state.seats[*place].promised ? place : std::nullopt;
}

int count_seats_held(std::span<const Offer> offers, const Ledger& ledger) {
  std::set<int> places;
  for (const Offer& offer : offers) {
    if (const auto place = seat_held(offer.terms, ledger)) places.insert(*place);
  }
  return static_cast<int>(places.size());
}

std::optional<Gathering> gather_holders(std::vector<Offer> offers, const PerMember<Id>& wanted) {
  while (offers.size() >= 2) {
    const Offer best = most_advanced(offers);
    const Seats& seats = best.ledger->state.seats;
    Gathering by_seat;
    const auto has_come = [&](Id node) {
      return std::ranges::count(offers_in(by_seat), node, &Offer::node) > 0;
    };
    for (const Offer& offer : offers) {
      const auto place = seat_held(offer.terms, *best.ledger);
      if (place && !by_seat[*place] && !has_come(offer.node)) by_seat[*place] = offer;
    }
    const std::size_t holders = offers_in(by_seat).size();
    for (const Offer& offer : offers) {
      const auto place = seats.place_of(offer.node);
      if (place && !by_seat[*place] && !has_come(offer.node)) by_seat[*place] = offer;
    }
    // A state counts only if its router promises too. Otherwise the report of it could be of any age.
    for (int place = 0; place < kMembers && holders == 2 && !has_come(best.node); ++place) {
      if (by_seat[place] && seat_held(by_seat[place]->terms, *best.ledger)) continue;
      const bool has_its_router_come = std::exchange(by_seat[place], best).has_value();
      by_seat[place]->stands_in = has_its_router_come;
    }
    if (const std::vector<Offer> come = offers_in(by_seat);
        std::ranges::count(come, best.life, &Offer::life) > 0) {
      const bool are_enough = count_seats_held(come, *most_advanced(come).ledger) >= 2;
      return are_enough ? std::optional(arrange(by_seat, wanted)) : std::nullopt;
    }
    std::erase_if(offers, [&](const Offer& offer) { return offer.life == best.life; });
  }
  return std::nullopt;
}

bool may_start(std::span<const Offer> gathered, const Point& note) {
  const Ledger& best = *most_advanced(gathered).ledger;
  std::vector<Starting> holders;
  int seats_heard = 0;
  for (const Offer& offer : gathered) {
    const bool is_holder = seat_held(offer.terms, best).has_value();
    if (is_holder) holders.push_back(offer.terms);
    seats_heard += is_holder || offer.stands_in || best.state.seats.place_of(offer.node) ? 1 : 0;
  }
  return seats_heard == kMembers || do_vouch(note, holders.at(0), holders.at(1));
}

/// Any one of their disks may have forgotten that the era has run, so none may be left out.
std::optional<Gathering> gather_era(std::span<const Offer> offers, const Era& era) {
  Gathering gathering = gather_routers(offers, era.routers);
  int holders = 0;
  for (int place = 0; place < kMembers; ++place) {
    if (era.tickets[place] == kNoTicket) {
      gathering[place].reset();
    } else if (!gathering[place]) {
      return std::nullopt;
    }
    holders += holds_ticket_of(era, gathering, place) ? 1 : 0;
  }
  return holders >= 2 ? std::optional(gathering) : std::nullopt;
}

Gathering gather_routers(std::span<const Offer> offers, const PerMember<Id>& routers) {
  Gathering gathering;
  for (int place = 0; place < kMembers; ++place) {
    const auto found = std::ranges::find(offers, routers[place], &Offer::node);
    if (found != offers.end()) gathering[place] = *found;
  }
  return gathering;
}

void seat_holders(Ledger& opening, const Gathering& gathering, const Ledger& before) {
  const Seats& old = before.state.seats;
  std::set<int> unfilled{0, 1, 2};
  Seats seats;
  for (int place = 0; place < kMembers; ++place) {
    const std::optional<Offer>& offer = gathering[place];
    const auto held = offer ? seat_held(offer->terms, before) : std::nullopt;
    if (!held || unfilled.erase(*held) == 0) continue;
    seats.places[place] = {
        .node = offer->node,
        .ticket = old[*held].ticket,
        .life = offer->life,
        .promised = opening.generation.number,
        .stands_for = offer->node == old[*held].node ? old[*held].stands_for : offer->node};
  }
  for (Seat& seat : seats.places) {
    if (seat.life == kNoLife) {
      const Seat& absent = old[unfilled.extract(unfilled.begin()).value()];
      // A store that has moved to another of the routers leaves its seat with no router.
      const Id node = seats.place_of(absent.node) ? Id{} : absent.node;
      seat = {.node = node,
              .ticket = absent.ticket,
              .promised = absent.promised,
              .stands_for = node == Id{} ? node : absent.stands_for};
    }
    seat.first = opening.first;
  }
  opening.state.seats = seats;
  opening.has_new_tickets = false;
}

void seat_anew(Ledger& opening, const Gathering& gathering, const Era& era) {
  opening.state.seats = {};
  for (int place = 0; place < kMembers; ++place) {
    Seat& seat = opening.state.seats.places[place];
    seat = {.node = era.routers[place], .first = opening.first, .stands_for = era.routers[place]};
    if (!holds_ticket_of(era, gathering, place)) continue;
    seat.ticket = era.tickets[place];
    seat.life = gathering[place]->life;
    seat.promised = opening.generation.number;
  }
  opening.has_new_tickets = true;
}

}  // namespace framelock::schedule
