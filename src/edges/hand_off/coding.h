#pragma once

#include "hand_off/frame.h"
#include "hand_off/streams.h"

namespace framelock::hand_off {

/// The parameters by which a frame's JPEG XS is coded, or nothing if it is not that. They differ from encoder
/// to encoder, and SVT-JPEG-XS decodes only frames that have those of its first.
Buffer coding_of(const Streams& streams, const Frame& frame);

}  // namespace framelock::hand_off
