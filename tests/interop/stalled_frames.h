#pragma once

#include <gtest/gtest.h>

#include <set>

#include "drill/faults/fault_layer.h"
#include "drill/run/stall_watch.h"
#include "rtp/formats/media_clock.h"
#include "time/rate.h"

namespace framelock::interop {

/// Tells which frames of a show could not go out because the host had stopped a core. Such a frame may be
/// missing, or be a repeat with silence. It may never be a wrong picture or a wrong sample.
/// A test that lacked such a frame can still fail, but cannot pass: it is skipped.
class StalledFrames {
 public:
  /// The production's `delay_ms` and `window_ms`.
  StalledFrames(Rate rate, Duration delay, Duration window) : rate_(rate), delay_(delay), window_(window) {}
  ~StalledFrames() {
    if (!excused_.empty() && !testing::Test::HasFailure()) skip();
  }

  /// Ask only about a frame that is lacking, and only after its time.
  bool excuses(FrameNumber frame) {
    // Without real-time priority, the show's own load could pass for a stall.
    if (!watch_.real_time()) return false;
    std::ranges::copy(watch_.take_stalls(), std::back_inserter(stalls_));
    const Duration period = rate_.period();
    const ShowTime due = rate_.capture(frame) + delay_;
    const drill::Span leaving_its_router{due - period, due};
    const drill::Span leaving_its_receiver{due + window_, due + window_ + period * 3 / 2};
    const bool is_excused = std::ranges::any_of(stalls_, [&](const drill::Span& stall) {
      return stall.overlaps(leaving_its_router) || stall.overlaps(leaving_its_receiver);
    });
    if (is_excused) excused_.insert(frame);
    return is_excused;
  }

  /// The frame near the present that has this RTP timestamp.
  FrameNumber frame_stamped(std::uint32_t timestamp) const {
    const ShowTime now = true_time();
    const Duration ahead = rtp::span_of(rtp::ticks_between(rtp::timestamp_at(now), timestamp));
    return rate_.frame_at(now + ahead + rate_.period() / 2);
  }

 private:
  void skip() const {
    GTEST_SKIP() << "The host stalled at " << excused_.size() << " frames that were lacking.";
  }

  Rate rate_;
  Duration delay_;
  Duration window_;
  drill::StallWatch watch_;
  std::vector<drill::Span> stalls_;
  std::set<FrameNumber> excused_;
};

}  // namespace framelock::interop
