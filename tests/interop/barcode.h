// A row of black and white cells along the top of a test picture, which says whose it is and of what frame.
#pragma once

#include "proxy/paint.h"

namespace framelock::interop {

inline constexpr int kPictureWidth = 320;
inline constexpr int kPictureHeight = 180;
inline constexpr int kCellPixels = 8;

/// From the left, most significant first: 8 cells for the camera's mark, and 32 for the frame's low bits.
struct Barcode {
  std::uint8_t mark = 0;
  std::uint32_t frame = 0;

  void draw(proxy::Tile& tile) const {
    const auto cell = proxy::Stencil::box(kCellPixels, kCellPixels);
    std::uint64_t bits = std::uint64_t{mark} << 32 | frame;
    for (int x = kPictureWidth - kCellPixels; x >= 0; x -= kCellPixels, bits >>= 1) {
      proxy::paint(tile, cell, x, 0, {static_cast<std::uint8_t>(bits % 2 * 255), 128, 128});
    }
  }

  /// `luma` has one byte a pixel.
  static Barcode read(Bytes luma) {
    std::uint64_t bits = 0;
    for (int x = kCellPixels / 2; x < kPictureWidth; x += kCellPixels) {
      bits = bits << 1 | luma[kCellPixels / 2 * kPictureWidth + x] >> 7;
    }
    return {static_cast<std::uint8_t>(bits >> 32), static_cast<std::uint32_t>(bits)};
  }
};

}  // namespace framelock::interop
