#pragma once

#include "media/proxy_client.h"

namespace framelock {

/// Gathers cameras' tiles into instants. An instant is ready as soon as its tiles are all there. A tile is
/// waited for only as long as its own camera usually takes, so one in trouble holds up no other.
class Wall {
 public:
  /// No tile is waited for, or kept, for longer.
  static constexpr Duration kOldest = 400ms;

  explicit Wall(Rate rate) : rate_(rate) {}

  /// `path_delay` is the usual delay of the slowest path from the camera's venue.
  void add(ShowTime now, Tile tile, Duration path_delay);
  void forget_old(ShowTime now);

  /// The frame that a viewer of these cameras should see after `shown`, if it is ready.
  std::optional<FrameNumber> next(ShowTime now, const std::vector<Id>& cameras, FrameNumber shown) const;
  /// Null if it is missing.
  const Buffer* jpeg(Id camera, FrameNumber frame) const;

 private:
  struct Feed {
    std::map<FrameNumber, Buffer> tiles;
    ShowTime heard;
    Duration usual_age = Duration::max() / 2;
    Duration patience{};
  };

  bool is_ready(ShowTime now, const std::vector<Id>& cameras, FrameNumber frame) const;

  Rate rate_;
  std::map<Id, Feed> feeds_;
};

}  // namespace framelock
