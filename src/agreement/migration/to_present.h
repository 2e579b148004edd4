// Brings what store format 4 held to today's structs.
#pragma once

#include "migration/format4/layout.h"
#include "schedule/ledger.h"

namespace framelock::migration {

Switch to_present(const format4::Switch& cut);
schedule::Ledger to_present(const format4::Ledger& ledger);
/// The snapshot and the ticks are left as they are.
schedule::Stored to_present(const format4::Stored& stored);

}  // namespace framelock::migration
