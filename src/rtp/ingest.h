// A venue's RTP in: sockets and threads around an Input for each stream.
#pragma once

#include "rtp/input.h"
#include "rtp/service.h"
#include "venue/intake.h"

namespace framelock::rtp {

class Ingest : public Service {
 public:
  /// Is given the pictures that a camera's proxy is made from: its second stream's, or else its own.
  using ProxyTap = std::function<void(const Camera&, const Picture&)>;

  /// It notes in the folder `notes`, if there is one, who holds its inputs.
  Ingest(const Setup& setup, Intake& intake, const Latest<Timebase>& timebase, const ProxyTap& tap,
         const std::filesystem::path& notes = {});
};

}  // namespace framelock::rtp
