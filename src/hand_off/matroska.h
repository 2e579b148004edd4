// The least Matroska (RFC 9559) that takes an output's pictures and sound, with their times, down one pipe.
#pragma once

#include "hand_off/frame.h"
#include "hand_off/streams.h"

namespace framelock::hand_off {

Buffer matroska_header(const Streams& streams);
/// Replaces `bytes`. Each field goes as a picture of its own.
void write_matroska(const Streams& streams, const Frame& frame, Buffer& bytes);

}  // namespace framelock::hand_off
