// The proxy of a camera that has no picture of its own to show.
#pragma once

#include <string>

#include "proxy/paint.h"
#include "time/rate.h"

namespace framelock::proxy {

/// A pitch in the camera's own colour, with its name, a timecode and the frame's number. The ball's place
/// depends on the frame alone, so tiles that show one instant have it in one place.
class TestCard {
 public:
  /// `camera` is a full name. A `note` is shown beside its venue.
  TestCard(std::string_view camera, Rate rate, std::string_view note = {});

  /// The tile lasts until the next call.
  const Tile& draw(FrameNumber frame);

 private:
  Rate rate_;
  Tile backdrop_;
  Tile tile_;
  Lettering large_{12};
  Lettering small_{9};
  Stencil ball_ = Stencil::pen({{Point{}}}, 6);
  Stencil shadow_ = Stencil::pen({{{-5, 0}, {5, 0}}}, 2);
};

}  // namespace framelock::proxy
