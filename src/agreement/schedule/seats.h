// Who votes in a production, and from which tick. It is part of the agreed state, so every router knows it
// alike. docs/internals/schedule-safety.md says why no tick can have two voters in one seat.
#pragma once

#include <array>
#include <compare>
#include <optional>

#include "catalogue/era.h"
#include "catalogue/seating.h"
#include "time/rate.h"
#include "wire/id.h"

namespace framelock::schedule {

/// A production is held by three routers, its members. Each has a place, numbered from 0.
inline constexpr int kMembers = 3;

template <class T>
using PerMember = std::array<T, kMembers>;

constexpr std::array<int, 2> peers_of(int member) {
  return {(member + 1) % kMembers, (member + 2) % kMembers};
}
constexpr int third_of(int one, int other) { return kMembers - one - other; }

inline constexpr FrameNumber kNoTick = -1;
/// Past the year 2115 at the highest rate, and small enough that sums of ticks cannot overflow.
inline constexpr FrameNumber kLastTick = FrameNumber{1} << 40;

/// A router begins a new life when it starts, leaves a generation or gives up a start. One life either takes
/// one seat by a claim, or makes one promise to found a generation.
struct Life {
  std::uint64_t process = 0;  ///< Random, and never 0.
  std::uint64_t count = 0;

  auto operator<=>(const Life&) const = default;
};
inline constexpr Life kNoLife{};

/// What it takes to undo the claim that issued a seat's ticket, if its newcomer has never saved that.
struct Handover {
  Life unseated_since;  ///< As the newcomer's disk had it before the claim.
  // The leaver's, as in Seat.
  Id node{};
  Ticket ticket{};
  std::uint64_t promised = 0;
  Id stands_for{};
};

struct Seat {
  Id node{};
  Ticket ticket{};
  Life life;                      ///< None if its router was absent when the generation was founded.
  FrameNumber first = 0;          ///< That life votes from this tick on.
  FrameNumber claimed = kNoTick;  ///< The tick of its claim. A founder has none.
  std::uint64_t promised = 0;     ///< A generation's number that the ticket's store is known to have saved.
  Id stands_for{};                ///< The wanted router in whose stead a spare sits, or else `node`.
  std::optional<Handover> handover;
};

/// Seats a life, which may be a restarted router, one on a new disk, a spare, or the next step of a move.
struct Claim {
  std::uint8_t place = 0;
  Id node{};
  Life life;
  Ticket ticket{};  ///< The seat's own, if that life holds it.
  Id stands_for{};
  Life unseated_since;  ///< As on that life's disk.
};

/// What a batch may change of the seats.
struct SeatChanges {
  std::optional<Claim> claim;
  /// After a stall: lets every life vote up to this tick, so that the backlog is committed at once.
  std::optional<FrameNumber> horizon;
  /// The file now names the spare in this place, so it stands in for nobody.
  std::optional<std::uint8_t> own_seat;

  bool empty() const { return !claim && !horizon && !own_seat; }
};

struct Seats {
  PerMember<Seat> places{};
  FrameNumber least_horizon = kNoTick;  ///< The horizon never falls below what it has once been.

  const Seat& operator[](int place) const { return places[place]; }
  PerMember<Id> routers() const { return {places[0].node, places[1].node, places[2].node}; }
  std::optional<int> place_of(Id node) const;
  std::optional<int> place_of(Life life) const;
  std::optional<int> place_of(Ticket ticket) const;
  /// Whether some seat's life is still to begin voting at that tick.
  bool is_changing(FrameNumber tick) const;
};

/// How many ticks past its last committed one a life may vote. A router that restarts waits as long for its
/// vote.
FrameNumber reach_of(Rate rate, Duration lead);

/// The last tick on which a life may vote while `next` is the first that it has not committed.
FrameNumber horizon_of(const Seats& seats, FrameNumber next, FrameNumber reach);

/// Call it for each batch, with the reach that was in force before that batch.
void change_seats(Seats& seats, FrameNumber tick, FrameNumber reach, const SeatChanges& changes);

bool is_well_formed(const Seats& seats);

}  // namespace framelock::schedule
