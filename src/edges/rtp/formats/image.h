// A picture as a computer has it, on its way to being a still.
#pragma once

#include "show/video_format.h"
#include "wire/bytes.h"

namespace framelock::rtp {

/// R'G'B' with BT.709's primaries, 8 bits each, line by line.
struct Image {
  int width = 0;
  int height = 0;
  Buffer rgb;
};

/// EBU colour bars: 100% white, and 75% colours.
Image colour_bars(int width, int height);

/// A PNG or JPEG file, scaled to fit without distortion, on black. Throws std::invalid_argument, with the
/// cause, if it is neither.
Image decode_image(Bytes file, int width, int height);

/// The bare picture (rtp/formats/payload.h), for an image of the format's size. A compressed one is as fine
/// as `most_bytes` allows.
Buffer encode_image(const Image& image, const VideoFormat& format, std::size_t most_bytes);

}  // namespace framelock::rtp
