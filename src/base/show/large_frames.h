// A frame of a fast camera takes one worker several milliseconds at each step of its way, so at a short delay
// the steps must overlap. That costs bytes, which a smaller frame can save (journal/large-frames.md).
#pragma once

#include "show/crossing.h"

namespace framelock {

/// Over 1.5 MB, at 50 frames a second.
inline bool has_large_frames(const Flow& flow) { return flow.mbps > 600; }

/// Whether a scanned frame leaves in slices, before it is whole. A large one does in any hurry.
inline bool calls_for_slices(const Crossing& crossing, Rate rate, const Flow& flow) {
  return has_large_frames(flow) ? crossing.pacing < FrameTimeline::venue_pacing(rate)
                                : crossing.calls_for_slices(rate);
}

}  // namespace framelock
