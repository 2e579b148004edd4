// A start ends the generation before it, unless it was made on old or cloned disks. Then two run, and when
// they meet, both must come to the same view of which goes on.
#pragma once

#include <span>

#include "schedule/papers.h"

namespace framelock::schedule {

struct Rival {
  std::span<const Milestone> lineage;  ///< As `Ledger::lineage`.
  bool has_known_seats = true;         ///< The show's nodes take its routers to hold the schedule.
};

/// Exactly one of two generations prevails over the other.
bool prevails(const Rival& one, const Rival& other);

}  // namespace framelock::schedule
