// How a gateway resamples one free-running sound, in a form from which its twin can do the same.
#pragma once

#include <cstdint>
#include <map>

namespace framelock {

/// A count of samples, modulo 2^32 as an RTP timestamp is, with 32 more bits after the point.
using SamplePosition = std::uint64_t;

/// How far the source's timestamps are ahead of the show's samples, at the start of each second of show time.
/// Between two of these knots that changes evenly.
using Course = std::map<std::int64_t, SamplePosition>;

}  // namespace framelock
