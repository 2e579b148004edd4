#pragma once

#include <optional>

#include "time/time.h"

namespace framelock::srt_in {

/// How far behind its picture a stream carries its sound. It goes by the order of their packets alone, so a
/// sound that is missing, or slow to be decoded, never holds the picture up. Times are the picture's even
/// time.
class SoundLag {
 public:
  /// Sound that is further from its picture, either way, has nothing to do with it.
  static constexpr Duration kMost = 10s;
  /// Muxers hold sound back for up to this long, now and then. A longer lag counts once it has lasted.
  static constexpr Duration kUsual = 500ms;
  /// A lag is given up when this long has passed with no need of its last `kUsual`.
  static constexpr Duration kMemory = 30s;

  void note(Duration time, Duration lag);
  /// Of either track's timestamps. Until the other's have followed, a lag may be out by that `step`.
  void note_jump(Duration time, Duration step);
  /// Empty until there has been sound.
  std::optional<Duration> value() const { return held_; }

 private:
  std::optional<Duration> held_;
  Duration last_{};
  Duration settled_at_{};
  Duration doubt_{};  ///< The largest jump, until then.
  std::optional<Duration> long_since_;
  Duration needed_at_{};
  Duration most_since_{};  ///< Since then.
};

}  // namespace framelock::srt_in
