#pragma once

#include <algorithm>

#include "time/rate.h"

namespace framelock {

/// A receiver's window for one output. It changes by a tenth of a period for each frame, as a delay does, so
/// that playout neither skips nor repeats.
class WindowGlide {
 public:
  /// A version's windows begin to change this long after it was made, by when twins both have it.
  static constexpr Duration kNotice = 2s;
  /// The longest from a version until its receivers have that window.
  static constexpr Duration time_to_reach(Duration window) { return kNotice + kFramesForAPeriod * window; }

  explicit WindowGlide(Duration window = {}) : from_(window), to_(window) {}

  Duration at(Rate rate, FrameNumber frame) const {
    const Duration step = rate.period() / kFramesForAPeriod;
    const Duration moved = step * std::clamp<FrameNumber>(frame - first_, 0, abs(to_ - from_) / step + 1);
    return std::clamp(to_, from_ - moved, from_ + moved);
  }

  /// Stays as it is at frame `next` until frame `first`, and then glides to `window`.
  void head_for(Duration window, Rate rate, FrameNumber next, FrameNumber first) {
    if (window == to_) return;
    from_ = at(rate, next);
    to_ = window;
    first_ = std::clamp(first, next, next + rate.frames_in(kNotice + 1s));
  }

 private:
  static constexpr int kFramesForAPeriod = 10;

  Duration from_;
  Duration to_;
  FrameNumber first_ = 0;
};

}  // namespace framelock
