#include "proxy/scaler.h"

extern "C" {
#include <libswscale/swscale.h>
}

#include <algorithm>
#include <utility>

namespace framelock::proxy {
namespace {

Tile tile_for(int width, int height) {
  const int longest = std::max({width, height, kTileWidth});
  const auto fit = [&](int side) { return std::max(side * kTileWidth / longest / 2 * 2, 16); };
  Tile tile(fit(width), fit(height));
  for (Buffer& plane : tile.planes) plane.resize(plane.size() + kSpareBytes);
  return tile;
}

}  // namespace

Scaler::Scaler(int source_width, int source_height)
    : tile_(tile_for(source_width, source_height)), context_(nullptr, sws_freeContext) {}

bool Scaler::scale(const Planes& planes) {
  if (std::exchange(layout_, planes.layout) != planes.layout) {
    context_.reset(sws_getContext(layout_.width, layout_.height, layout_.pixels, tile_.width, tile_.height,
                                  AV_PIX_FMT_YUV420P, SWS_AREA, nullptr, nullptr, nullptr));
    if (context_) {
      constexpr int kUnity = 1 << 16;
      sws_setColorspaceDetails(
          context_.get(), sws_getCoefficients(layout_.bt709 ? SWS_CS_ITU709 : SWS_CS_ITU601),
          layout_.full_range ? 1 : 0, sws_getCoefficients(SWS_CS_ITU601), 1, 0, kUnity, kUnity);
    }
  }
  const std::array<std::uint8_t*, 4> data{tile_.planes[0].data(), tile_.planes[1].data(),
                                          tile_.planes[2].data()};
  const std::array<int, 4> strides{tile_.plane_width(0), tile_.plane_width(1), tile_.plane_width(2)};
  return context_ && sws_scale(context_.get(), planes.data.data(), planes.strides.data(), 0, layout_.height,
                               data.data(), strides.data()) > 0;
}

}  // namespace framelock::proxy
