#pragma once

#include <numeric>
#include <utility>

#include "show/video_format.h"

namespace framelock::sidecar {

/// A pixel's width to its height. BT.601's are not square, and since no format says whether such a picture
/// is 16:9, it is taken for 4:3.
inline std::pair<int, int> pixel_shape(const VideoFormat& format) {
  const bool is_bt601 = (format.width == 720 || format.width == 704) &&
                        (format.height == 480 || format.height == 486 || format.height == 576);
  if (!is_bt601) return {1, 1};
  const int common = std::gcd(4 * format.height, 3 * format.width);
  return {4 * format.height / common, 3 * format.width / common};
}

}  // namespace framelock::sidecar
