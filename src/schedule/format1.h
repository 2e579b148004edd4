// Reads what release 1.0.0 stored, which is store format 1.
#pragma once

#include "schedule/ledger.h"

namespace framelock::schedule::format1 {

/// Replays the ticks by the rules of their day, and gives today's ledger. Empty if they make no sense.
/// The format does not say at what rate its frames are.
std::optional<Ledger> convert(const Stored& stored, Rate rate);

/// A cut in the as-run log.
std::optional<Switch> read_cut(Bytes bytes);

}  // namespace framelock::schedule::format1
