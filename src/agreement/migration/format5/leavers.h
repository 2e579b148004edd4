#pragma once

#include "schedule/ledger.h"

namespace framelock::format5 {

/// Whether the router that stored this ledger had since heard that the schedule went on without it. That
/// release kept no note of it, and an order would then bring back bookings that were cancelled.
bool has_left(const schedule::Papers& papers, const schedule::Ledger& ledger, const Seating& heard);

}  // namespace framelock::format5
