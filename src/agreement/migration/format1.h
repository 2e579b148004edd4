// Reads what release 1.0.0 stored, which is store format 1.
#pragma once

#include "migration/format4/layout.h"

namespace framelock::format1 {

/// Replays the ticks by the rules of their day, and gives format 4's ledger. Empty if they make no sense.
/// The format does not say at what rate its frames are.
std::optional<format4::Ledger> convert(const format4::Stored& stored, Rate rate);

/// A cut in the as-run log.
std::optional<format4::Switch> read_cut(Bytes bytes);

}  // namespace framelock::format1
