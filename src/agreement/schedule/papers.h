// What a router's disk says of its part in one production, beside the schedule itself.
#pragma once

#include "schedule/seats.h"

namespace framelock::schedule {

/// One run of a production, from a start to the next. The default value means that there has been none.
struct Generation {
  std::uint64_t era = 0;
  /// Above any that its founders had saved. It is at least the time in microseconds, so that it also outranks
  /// what followed a backup, but no promise rests on that.
  std::uint64_t number = 0;
  std::uint64_t draw = 0;  ///< Random, since two tries can share a number.

  auto operator<=>(const Generation&) const = default;
};

/// How far a production has come.
struct Point {
  std::uint64_t era = 0;
  std::uint64_t generation = 0;
  Duration age{};  ///< The time that its ticks cover, through all generations.

  auto operator<=>(const Point&) const = default;
};

/// How many commands a production had decided, at some moment of one generation.
struct Milestone {
  Generation generation;
  std::uint64_t commands = 0;

  auto operator<=>(const Milestone&) const = default;
};

struct DrawnTicket {
  std::uint64_t era = 0;
  Ticket ticket{};

  bool operator==(const DrawnTicket&) const = default;
};

/// How far the store with that ticket has said that it had saved.
struct SeenSave {
  Ticket ticket{};
  Point point;

  bool operator==(const SeenSave&) const = default;
};

struct Papers {
  Ticket ticket{};
  std::uint64_t number = 0;  ///< The highest generation that it has promised to found, or has joined.
  std::uint64_t era = 0;     ///< The latest that it has heard of.
  DrawnTicket drawn;         ///< For an era that has been called for.
  Point note;                ///< The furthest that it has reached or heard of.
  Milestone answered;        ///< The last that it knew to be on two disks.
  PerMember<SeenSave> seen{};
  /// This store has taken no seat since that life began. The save that brings a ticket clears it.
  Life unseated_since;
  /// A person has put its ledger back, and the schedule has not been seen to run since.
  bool is_backup = false;

  /// For a store that is damaged, or was copied from elsewhere.
  void drop_tickets() {
    ticket = kNoTicket;
    drawn = {};
    unseated_since = kNoLife;
  }

  bool operator==(const Papers&) const = default;
};

}  // namespace framelock::schedule
