#include "proxy/tile.h"

#include <turbojpeg.h>

namespace framelock::proxy {
namespace {

constexpr int kQuality = 75;

}  // namespace

Tile::Tile(int width, int height) : width(width), height(height) {
  const auto pixels = static_cast<std::size_t>(width) * height;
  planes = {Buffer(pixels), Buffer(pixels / 4), Buffer(pixels / 4)};
}

void CloseTurboJpeg::operator()(void* handle) const { tjDestroy(handle); }

JpegEncoder::JpegEncoder() : handle_(tjInitCompress()) {}

Bytes JpegEncoder::encode(const Tile& tile) {
  file_.resize(std::max(file_.size(), tjBufSize(tile.width, tile.height, TJSAMP_420)));
  std::array planes{tile.planes[0].data(), tile.planes[1].data(), tile.planes[2].data()};
  std::uint8_t* data = file_.data();
  std::size_t size = file_.size();
  if (tjCompressFromYUVPlanes(handle_.get(), planes.data(), tile.width, nullptr, tile.height, TJSAMP_420,
                              &data, &size, kQuality, TJFLAG_NOREALLOC) != 0) {
    return {};
  }
  return {data, size};
}

}  // namespace framelock::proxy
