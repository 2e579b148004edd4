// Reads store format 3. Format 2 is the same, less two kinds of command.
#pragma once

#include "schedule/ledger.h"

namespace framelock::schedule::format3 {

/// Replays the ticks by the rules of their day, and gives today's ledger. Empty if they make no sense.
std::optional<schedule::Ledger> convert(const Stored& stored);

}  // namespace framelock::schedule::format3
