#pragma once

#include "time/rate.h"

namespace framelock {

/// What a replica tells twin receivers of one frame, once it can send no more of it. It is all that lets a
/// twin repeat a picture without hearing from the other (docs/twin-receivers.md).
struct ReplicaWord {
  FrameNumber frame = 0;
  /// The greatest `content_of` any copy of this frame that it sent, or 0 for none.
  std::uint32_t content = 0;
  /// It has sent the recipient's twin no picture that is newer than this, up to `frame`.
  FrameNumber last_picture = 0;
  /// It has sent the recipient's twin nothing of this frame, nor of the few before.
  bool twin_is_fenced = false;
  std::uint32_t settings = 0;  ///< For a stand-in, as in show/packet_settings.h.

  auto operator<=>(const ReplicaWord&) const = default;
};

}  // namespace framelock
