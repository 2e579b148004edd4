// The ffmpeg command that makes H.264 and AAC of an output, which it is fed as hand_off/matroska.h writes it.
#pragma once

#include "hand_off/streams.h"

namespace framelock::hand_off {

/// `codecs` is what `ffmpeg -codecs` prints. Throws an InputError that says what to install or to change.
void check_encodable(const Streams& streams, const std::string& codecs);

/// Otherwise the stream is Matroska.
bool fits_mpeg_ts(const Streams& streams);

std::vector<std::string> ffmpeg_command(const Streams& streams, const std::string& video_rate,
                                        const std::string& destination);

}  // namespace framelock::hand_off
