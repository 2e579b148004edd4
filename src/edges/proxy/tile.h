// A small picture, on its way to being a proxy.
#pragma once

#include <array>
#include <memory>

#include "wire/bytes.h"

namespace framelock::proxy {

inline constexpr int kTileWidth = 320;
/// A camera's JPEG up to this wide is a proxy as it stands.
inline constexpr int kWidestProxy = 480;

/// Three planes of full-range BT.601 4:2:0, which is what JPEG holds.
struct Tile {
  /// Both must be even.
  Tile(int width, int height);

  int plane_width(int plane) const { return plane == 0 ? width : width / 2; }

  int width;
  int height;
  std::array<Buffer, 3> planes;
};

struct CloseTurboJpeg {
  void operator()(void* handle) const;
};
using TurboJpeg = std::unique_ptr<void, CloseTurboJpeg>;

class JpegEncoder {
 public:
  JpegEncoder();
  /// A whole JPEG file, which lasts until the next call.
  Bytes encode(const Tile& tile);

 private:
  TurboJpeg handle_;
  Buffer file_;
};

}  // namespace framelock::proxy
