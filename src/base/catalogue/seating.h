// What nodes say to each other about which routers hold each schedule (docs/moves.md).
#pragma once

#include <algorithm>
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

  /// Whether seats of that era on those routers are surely not the schedule's. A power cut can undo one
  /// change that nodes have heard of, but never two.
  bool rules_out(std::uint64_t their_era, const std::array<Id, 3>& theirs) const {
    const auto has_left = [&](Id router) {
      return router != Id{} && std::ranges::count(routers, router) == 0;
    };
    return generation != 0 && era == their_era && std::ranges::count_if(theirs, has_left) >= 2;
  }
};

/// Topic::kSeatingsRequest.
struct SeatingsRequest {};

/// Topic::kSeatings, and a node's record: the newest that it knows of each production and of the catalogue.
struct SeatingTable {
  std::map<Id, Seating> schedules;
};

}  // namespace framelock
