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

/// False only if those that have run were stopped together, in one generation. Any other may have run a
/// rehearsal, and only an engineer can say so.
bool may_be_mixed(std::span<const schedule::Ledger* const> ledgers);

}  // namespace framelock::migration
