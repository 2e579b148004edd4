// Enough of a JPEG XS encoder (ISO/IEC 21122-1) for pictures that are made once. It has the usual five
// wavelet levels across and two down, and one quantization for the whole picture.
#pragma once

#include <array>

#include "show/video_format.h"
#include "wire/bytes.h"

namespace framelock::rtp {

/// One component of a picture, line by line, at its format's depth.
struct Plane {
  std::size_t width = 0;
  std::vector<int> samples;

  int at(std::size_t x, std::size_t y) const { return samples[y * width + x]; }
};

namespace jpeg_xs {

/// A codestream, as fine as `most_bytes` allows.
Buffer encode(const VideoFormat& format, std::array<Plane, 3> planes, std::size_t most_bytes);
/// One of a single colour, whose components are given in 8 bits. It is quick enough to make on air.
Buffer encode_flat(const VideoFormat& format, const std::array<int, 3>& levels);

}  // namespace jpeg_xs
}  // namespace framelock::rtp
