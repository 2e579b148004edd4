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

std::optional<int> seat_in(const Starting& terms, const Seats& seats) {
  const std::optional<int> place = seats.place_of(terms.ticket);
  return place && terms.number >= seats[*place].promised ? place : std::nullopt;
}

/// A claim that a start undoes, so that the leaver's ticket counts again.
struct Undoing {
  int place = 0;
  Offer leaver;
  Offer newcomer;  ///< It must promise too, or it might yet take the seat and start with the other stayer.
};

std::optional<Undoing> find_undoing(std::span<const Offer> offers) {
  const Ledger& best = *most_advanced(offers).ledger;
  if (count_seats_held(offers, best) != 1) return std::nullopt;
  for (int place = 0; place < kMembers; ++place) {
    const Seat& seat = best.state.seats[place];
    if (!may_be_untaken(seat, offers)) continue;
    const Handover& handover = *seat.handover;
    const auto leaver = std::ranges::find_if(offers, [&](const Offer& offer) {
      return offer.terms.ticket == handover.ticket && offer.terms.number >= handover.promised;
    });
    const auto newcomer = std::ranges::find_if(
        offers, [&](const Offer& offer) { return offer.terms.unseated_since == handover.unseated_since; });
    if (leaver != offers.end() && newcomer != offers.end()) return Undoing{place, *leaver, *newcomer};
  }
  return std::nullopt;
}

/// The seats of the most advanced state, less any claim that these routers undo.
Seats seats_among(std::span<const Offer> offers) {
  Seats seats = most_advanced(offers).ledger->state.seats;
  if (const std::optional<Undoing> undoing = find_undoing(offers)) {
    const Handover was = seats[undoing->place].handover.value();
    seats.places[undoing->place] = {
        .node = was.node, .ticket = was.ticket, .promised = was.promised, .stands_for = was.stands_for};
  }
  return seats;
}

/// The newcomer promises in the place of the stayer that has no ticket.
std::optional<Gathering> gather_to_undo(std::span<const Offer> offers) {
  const std::optional<Undoing> undoing = find_undoing(offers);
  if (!undoing) return std::nullopt;
  const Seats& seats = most_advanced(offers).ledger->state.seats;
  const Offer& holder = *std::ranges::find_if(
      offers, [&](const Offer& offer) { return seat_in(offer.terms, seats).has_value(); });
  const int held = seat_in(holder.terms, seats).value();
  const int third = third_of(held, undoing->place);
  Gathering gathering;
  gathering[held] = holder;
  gathering[undoing->place] = undoing->leaver;
  gathering[third] = undoing->newcomer;
  const std::set routers{holder.node, undoing->leaver.node, undoing->newcomer.node};
  gathering[third]->stands_in =
      !routers.contains(seats[third].node) && std::ranges::count(offers, seats[third].node, &Offer::node) > 0;

  // The start is from the state of these three, which may be behind that of a router that is left out.
  const Seats theirs = seats_among(offers_in(gathering));
  const bool are_enough = seat_in(holder.terms, theirs) && seat_in(undoing->leaver.terms, theirs) &&
                          most_advanced(offers_in(gathering)).ledger->do_tickets_count();
  return are_enough && routers.size() == kMembers ? std::optional(gathering) : std::nullopt;
}

std::optional<Gathering> gather_by_tickets(std::vector<Offer> offers, const PerMember<Id>& wanted) {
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
  return ledger.do_tickets_count() ? seat_in(terms, ledger.state.seats) : std::nullopt;
}

bool may_be_untaken(const Seat& seat, std::span<const Offer> offers) {
  return seat.handover && std::ranges::none_of(offers, [&](const Offer& offer) {
           return offer.terms.ticket == seat.ticket ||
                  std::ranges::count(offer.terms.seen, seat.ticket, &SeenSave::ticket) > 0;
         });
}

int count_seats_held(std::span<const Offer> offers, const Ledger& ledger) {
  std::set<int> places;
  for (const Offer& offer : offers) {
    if (const auto place = seat_held(offer.terms, ledger)) places.insert(*place);
  }
  return static_cast<int>(places.size());
}

std::optional<Gathering> gather_holders(const std::vector<Offer>& offers, const PerMember<Id>& wanted) {
  const std::optional<Gathering> gathering = gather_by_tickets(offers, wanted);
  return gathering ? gathering : gather_to_undo(offers);
}

bool are_all_heard(std::span<const Offer> gathered) {
  const Seats seats = seats_among(gathered);
  return std::ranges::count_if(gathered, [&](const Offer& offer) {
           return seat_in(offer.terms, seats) || offer.stands_in || seats.place_of(offer.node);
         }) == kMembers;
}

bool may_start(std::span<const Offer> gathered, const Point& note) {
  const Seats seats = seats_among(gathered);
  std::vector<Starting> holders;
  for (const Offer& offer : gathered) {
    if (seat_in(offer.terms, seats)) holders.push_back(offer.terms);
  }
  return are_all_heard(gathered) || do_vouch(note, holders.at(0), holders.at(1));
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

void seat_holders(Ledger& opening, const Gathering& gathering) {
  const Seats old = seats_among(offers_in(gathering));
  std::set<int> unfilled{0, 1, 2};
  Seats seats;
  for (int place = 0; place < kMembers; ++place) {
    const std::optional<Offer>& offer = gathering[place];
    const auto held = offer ? seat_in(offer->terms, old) : std::nullopt;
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
              .stands_for = node == Id{} ? node : absent.stands_for,
              .handover = absent.handover};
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
