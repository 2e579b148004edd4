#pragma once

#include "show/video_format.h"
#include "wire/bytes.h"

namespace framelock::rtp {

/// A black picture that any decoder of the format takes. Its bytes depend on the format alone.
Buffer black_picture(const VideoFormat& format);

}  // namespace framelock::rtp
