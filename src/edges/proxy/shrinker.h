// Makes small pictures from a camera's own.
#pragma once

#include <functional>

#include "proxy/tile.h"
#include "rtp/in/input.h"

namespace framelock::proxy {

/// One stream's decoder and scaler.
class Shrinker {
 public:
  using Sink = std::function<void(FrameNumber frame, const Tile& tile)>;

  virtual ~Shrinker() = default;
  /// False if the picture cannot be decoded. H.264 yields nothing until a key frame, and may yield late.
  virtual bool shrink(const rtp::Picture& picture, const Sink& sink) = 0;
};

/// Null for JPEG XS, for which there is no decoder here.
std::unique_ptr<Shrinker> make_shrinker(const VideoFormat& format);

}  // namespace framelock::proxy
