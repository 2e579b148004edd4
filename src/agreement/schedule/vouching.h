// Two routers cannot see that one of their disks has been rolled back, except by what the other had heard.
#pragma once

#include "schedule/report.h"

namespace framelock::schedule {

/// How far apart two disks may be and still start without the third. A power cut does not stop three
/// machines at one instant.
inline constexpr Duration kVouchingAllowance = 10s;

/// Whether two routers may start alone, if `note` is the furthest point that either has heard of. An offer
/// that is far past the note is of a history that the note's generation threw away.
bool do_vouch(const Point& note, const Starting& one, const Starting& other);

}  // namespace framelock::schedule
