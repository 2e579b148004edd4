// Turns what arrives for one sound level into what is played: whole frames, with no click between them.
#pragma once

#include <string>
#include <vector>

#include "media/essence.h"

namespace framelock {

/// Only a channel whose source changes is faded. It remembers nothing but the frame before. So a receiver
/// that restarts makes the same samples as its twin from its second frame on.
class SoundFader {
 public:
  struct Played {
    Buffer grain;             ///< Empty if the incoming one plays as it is.
    bool is_lacking = false;  ///< It is silence, and should not have been.
    Id unfit{};               ///< The sound that came, if it could not be played,
    std::string found;        ///< and what it was.
  };

  /// Call it for each frame in turn. Either grain is empty if it did not come, and `outgoing` comes only with
  /// a cut.
  Played play(SoundFormat format, std::size_t samples, Bytes incoming, Bytes outgoing);
  /// The incoming grain, with what the last receiver of a cascade needs of the outgoing one to make the same
  /// fade. Empty if the grain that came can go on as it is.
  static Buffer for_cascade(Bytes incoming, Bytes outgoing);

 private:
  void fade(SoundFormat format, int channel, std::span<std::uint8_t> samples, Bytes outgoing) const;

  std::vector<ChannelPick> picks_;  ///< Where each channel was from in the frame before.
  Buffer last_sample_;              ///< Of that frame.
};

}  // namespace framelock
