#pragma once

#include "drill/judge/terms.h"

namespace framelock::drill {

/// From the last of the repeats that call for a fallback to its frame, with a cold cut and a slow peer.
inline constexpr Duration kLongestDecision = 3s;

bool has_fallbacks(const Show& show);

/// An entry of the as-run log, as a switch that was acknowledged for its frame.
Switch logged_fallback(const CommandId& id, FrameNumber frame, Id output, Sources sources);

/// The frames among which its cause must lie.
Range<FrameNumber> run_up_to(const Switch& fallback, const Output& output, Rate rate);

}  // namespace framelock::drill
