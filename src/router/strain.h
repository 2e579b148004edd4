#pragma once

#include <algorithm>

#include "time/time.h"

namespace framelock {

/// Tells whether a thread keeps waiting for a core, by how late its timers are.
class Strain {
 public:
  void note_timer(MonoTime now, Duration late) {
    usual_ += (std::min(late, kLongestCounted) - usual_) / 8;
    if (usual_ > kTooLate) until_ = now + kLasts;
  }
  bool is_high(MonoTime now) const { return now < until_; }

 private:
  /// A quick cut passes through five turns in its 30 ms, and some wait several times as long as usual.
  static constexpr Duration kTooLate = 1500us;
  /// One stall says nothing of the next turn, however long it was.
  static constexpr Duration kLongestCounted = 4 * kTooLate;
  static constexpr Duration kLasts = 250ms;

  Duration usual_{};
  MonoTime until_ = MonoTime::min();
};

}  // namespace framelock
