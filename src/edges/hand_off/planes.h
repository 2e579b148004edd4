// Raw video as ffmpeg takes it: a plane for each component, with a sample in one byte, or in two, low first.
#pragma once

#include "show/video_format.h"
#include "wire/bytes.h"

namespace framelock::hand_off {

/// The four letters by which ffmpeg knows that layout.
std::string planes_code(const VideoFormat& format);
/// `picture` has the format's pixel groups (RFC 4175).
void append_planes(const VideoFormat& format, Bytes picture, Buffer& out);

}  // namespace framelock::hand_off
