// A first start and an ordered one both begin a schedule's next era (docs/internals/catalogue.md).
#pragma once

#include <algorithm>
#include <array>

#include "wire/id.h"

namespace framelock {

/// A store counts in a production only while it holds a seat's ticket. No ticket is issued twice.
enum class Ticket : std::uint64_t {};
inline constexpr Ticket kNoTicket{};

/// What the catalogue records to start a production for the first time, or by an order.
struct Era {
  std::uint64_t number = 0;
  std::array<Id, 3> routers{};
  std::array<Ticket, 3> tickets{};  ///< As each router drew it. One that is absent has none.

  bool operator==(const Era&) const = default;
};

/// A production that is added again has later eras than it ever had before, so a router can tell from the
/// show alone that its disk is of an earlier one. `added` is as in Production.
constexpr std::uint64_t first_era(std::uint64_t added) { return added << 20; }

/// Each era of the catalogue has so many numbers for a production. The first is kept for its first start.
inline constexpr std::uint64_t kErasOfOneCatalogue = 1 << 10;

constexpr bool was_ordered(std::uint64_t era) { return era % kErasOfOneCatalogue != 0; }

/// Whether the numbers show no era between these two, of the production or of the catalogue.
constexpr bool is_just_before(std::uint64_t earlier, std::uint64_t ordered) {
  return earlier + 1 == ordered || (ordered % kErasOfOneCatalogue == 1 &&
                                    earlier / kErasOfOneCatalogue + 1 == ordered / kErasOfOneCatalogue);
}

/// An order for the catalogue goes on to the next million, so its versions outrank any that routers which
/// were cut off have made meanwhile.
inline constexpr std::uint64_t kVersionsInEra = 1'000'000;

constexpr std::uint64_t catalogue_era_of(std::uint64_t version) { return version / kVersionsInEra + 1; }
/// The eras that a catalogue records outrank those of the catalogues before it, which it may not know of.
constexpr std::uint64_t least_era(std::uint64_t added, std::uint64_t version) {
  return first_era(added) +
         std::min<std::uint64_t>(catalogue_era_of(version) - 1, 1023) * kErasOfOneCatalogue;
}
/// The version with which the catalogue starts afresh after that one, or is founded after none.
constexpr std::uint64_t version_after_order(std::uint64_t follows) {
  return follows == 0 ? 1 : catalogue_era_of(follows) * kVersionsInEra + 1;
}

}  // namespace framelock
