// A venue's proxies: a small JPEG for each frame of each camera that someone is watching.
#pragma once

#include "rtp/in/input.h"
#include "rtp/service.h"
#include "venue/intake.h"

namespace framelock::proxy {

/// It has threads of its own, at a lower priority than the program's.
class Proxies : public rtp::Service {
 public:
  Proxies(const rtp::Setup& setup, Intake& intake, const Latest<Timebase>& timebase);

  /// Offers a picture from the stream that a camera's proxy is made from. Any thread may call this.
  void offer(const Camera& camera, const rtp::Picture& picture);

 private:
  Intake& intake_;
};

}  // namespace framelock::proxy
