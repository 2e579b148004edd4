// Reads store format 3. Format 2 is the same, less two kinds of command.
#pragma once

#include "migration/format4/layout.h"

namespace framelock::format3 {

/// Replays the ticks by the rules of their day, and gives format 4's ledger. Empty if they make no sense.
std::optional<format4::Ledger> convert(const format4::Stored& stored);

}  // namespace framelock::format3
