#pragma once

extern "C" {
#include <libavutil/pixfmt.h>
}

#include "proxy/tile.h"

struct SwsContext;

namespace framelock::proxy {

/// libswscale's vector code may go a little past the end of a plane.
inline constexpr std::size_t kSpareBytes = 64;

/// A picture in any layout that libswscale reads.
struct Planes {
  struct Layout {
    AVPixelFormat pixels = AV_PIX_FMT_NONE;
    int width = 0;
    int height = 0;
    bool full_range = false;
    bool bt709 = false;

    bool operator==(const Layout&) const = default;
  };

  Layout layout;
  std::array<const std::uint8_t*, 4> data{};
  std::array<int, 4> strides{};
};

/// Fits pictures to a tile of their own shape.
class Scaler {
 public:
  Scaler(int source_width, int source_height);

  const Tile& tile() const { return tile_; }
  /// Fills the tile. False if libswscale cannot read the layout.
  bool scale(const Planes& planes);

 private:
  Tile tile_;
  Planes::Layout layout_;
  std::unique_ptr<SwsContext, void (*)(SwsContext*)> context_;
};

}  // namespace framelock::proxy
