#pragma once

#include <string>

#include "show/show.h"

namespace framelock::rtp {

/// Names the header extension that marks repeats.
inline constexpr std::string_view kRepeatUri = "urn:x-framelock:rtp-hdrext:repeat";

/// The session description (RFC 8866) of what a receiver sends for an output: one medium for each layer.
std::string describe(const Show& show, const framelock::Output& output, const Delivery& delivery);

}  // namespace framelock::rtp
