// A venue's RTP in: sockets and threads around an Input for each stream.
#pragma once

#include "rtp/in/input.h"
#include "rtp/service.h"
#include "venue/intake.h"

namespace framelock::rtp {

/// Judges what is in the sources' frames. Any RTP thread may call it.
class Inspector {
 public:
  /// Is given the same pictures as Ingest::ProxyTap.
  virtual void look_at(const Camera& camera, const Picture& picture) = 0;
  virtual void listen_to(const Sound& sound, const Picture& samples) = 0;
  /// Whether that camera's or sound's frames are to be sent on.
  virtual bool passes(Id source) const = 0;

 protected:
  ~Inspector() = default;
};

class Ingest : public Service {
 public:
  /// Is given the pictures that a camera's proxy is made from: its second stream's, or else its own.
  using ProxyTap = std::function<void(const Camera&, const Picture&)>;

  /// It notes in the folder `notes`, if there is one, who holds its inputs.
  Ingest(const Setup& setup, Intake& intake, const Latest<Timebase>& timebase, const ProxyTap& tap,
         const std::filesystem::path& notes = {}, Inspector* inspector = nullptr);
};

}  // namespace framelock::rtp
