// Earlier releases had no show id. A production's first start drew an origin, which told its disks from those
// of a rehearsal, whose generations count from elsewhere. It matters once more, when the first era is
// founded.
#pragma once

#include <span>

#include "schedule/ledger.h"

namespace framelock::migration {

/// A migrated generation's draw only has to name it, so the origin is kept in its upper half.
schedule::Generation with_origin(schedule::Generation generation, std::uint32_t origin);

/// The most advanced of the origin that two of these share, or else of those that have ever run. Each is
/// migrated or empty, and there is at least one.
const schedule::Ledger& choose_ledger(std::span<const schedule::Ledger* const> ledgers);

/// Whether these cannot all be sound disks of one show. Only an engineer can then say which is the show's.
bool may_be_mixed(std::span<const schedule::Ledger* const> ledgers);

}  // namespace framelock::migration
