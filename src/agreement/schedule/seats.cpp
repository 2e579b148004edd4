#include "schedule/seats.h"

#include <algorithm>

namespace framelock::schedule {
namespace {

constexpr Duration kReach = 500ms;

template <class Value>
std::optional<int> find_place(const PerMember<Seat>& places, Value Seat::*field, Value value) {
  const auto* found = std::ranges::find(places, value, field);
  if (value == Value{} || found == places.end()) return std::nullopt;
  return static_cast<int>(found - places.begin());
}

std::optional<Handover> handover_of(const Seat& seat, const Claim& claim) {
  if (claim.ticket == seat.ticket || claim.unseated_since == kNoLife) return std::nullopt;
  // The same newcomer asks again, so it has never saved the last claim's ticket either.
  if (seat.handover && seat.handover->unseated_since == claim.unseated_since) return seat.handover;
  if (claim.node == seat.node || seat.node == Id{} || seat.ticket == kNoTicket) return std::nullopt;
  return Handover{claim.unseated_since, seat.node, seat.ticket, seat.promised, seat.stands_for};
}

}  // namespace

std::optional<int> Seats::place_of(Id node) const { return find_place(places, &Seat::node, node); }
std::optional<int> Seats::place_of(Life life) const { return find_place(places, &Seat::life, life); }
std::optional<int> Seats::place_of(Ticket ticket) const { return find_place(places, &Seat::ticket, ticket); }

bool Seats::is_changing(FrameNumber tick) const {
  return std::ranges::any_of(places, [&](const Seat& seat) { return seat.first > tick; });
}

FrameNumber reach_of(Rate rate, Duration lead) { return rate.frames_in(kReach + lead); }

FrameNumber horizon_of(const Seats& seats, FrameNumber next, FrameNumber reach) {
  return std::min(std::max(seats.least_horizon, next + reach), kLastTick - 1);
}

/// Whoever has not committed this tick votes no further than the horizon here. So the seat's old life cannot
/// vote past it, and nor can a router offer a claim past it without knowing of this one.
void change_seats(Seats& seats, FrameNumber tick, FrameNumber reach, const SeatChanges& changes) {
  seats.least_horizon = horizon_of(seats, tick, reach);
  if (const auto& place = changes.own_seat; place && *place < kMembers && !seats.is_changing(tick))
    seats.places[*place].stands_for = seats[*place].node;
  if (const auto& claim = changes.claim; claim && claim->place < kMembers && !seats.is_changing(tick)) {
    Seat& seat = seats.places[claim->place];
    seat = {.node = claim->node,
            .ticket = claim->ticket,
            .life = claim->life,
            .first = seats.least_horizon + 1,
            .claimed = tick,
            .promised = claim->ticket == seat.ticket ? seat.promised : 0,
            .stands_for = claim->stands_for,
            .handover = handover_of(seat, *claim)};
  }
  if (changes.horizon) seats.least_horizon = std::clamp(*changes.horizon, seats.least_horizon, kLastTick - 1);
}

bool is_well_formed(const Seats& seats) {
  const auto in_range = [](FrameNumber tick) { return kNoTick <= tick && tick <= kLastTick; };
  return in_range(seats.least_horizon) && seats.least_horizon < kLastTick &&
         std::ranges::all_of(seats.places, in_range, &Seat::first) &&
         std::ranges::all_of(seats.places, in_range, &Seat::claimed);
}

}  // namespace framelock::schedule
