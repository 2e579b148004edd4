// What nodes say to each other about which routers hold each schedule (docs/moves.md).
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <map>

#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

/// Who has a schedule's seats. Of two, the greater is the newer.
struct Seating {
  std::uint64_t era = 0;
  std::uint64_t generation = 0;
  FrameNumber since = 0;  ///< When the last of these began to vote.
  std::array<Id, 3> routers{};

  auto operator<=>(const Seating&) const = default;
};

/// Topic::kSeatingsRequest.
struct SeatingsRequest {};

/// Topic::kSeatings, and a node's record: the newest that it knows of each production and of the catalogue.
struct SeatingTable {
  std::map<Id, Seating> schedules;
};

}  // namespace framelock
