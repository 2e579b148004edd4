#pragma once

#include <algorithm>

#include "time/time.h"

namespace framelock {

/// Tells whether a thread keeps waiting for a core, by how late its timers are.
class Strain {
 public:
  void note_timer(MonoTime now, Duration late) {
    for (Mean* mean : {&short_, &long_}) {
      mean->late += (std::min(late, kLongestCounted) - mean->late) / mean->timers;
      if (mean->late > kTooLate) mean->high_until = now + kLasts;
    }
  }
  /// A few late timers in a row are most often a hiccup of the machine, which is over before the next take.
  /// In a burst of takes they are the start of a strain.
  bool is_high(MonoTime now, bool is_burst) const {
    return now < long_.high_until || (is_burst && now < short_.high_until);
  }

 private:
  /// A quick cut passes through five turns in its 30 ms, and some wait several times as long as usual.
  static constexpr Duration kTooLate = 1500us;
  /// One stall says nothing of the next turn, however long it was.
  static constexpr Duration kLongestCounted = 4 * kTooLate;
  static constexpr Duration kLasts = 250ms;

  struct Mean {
    int timers = 0;  ///< About how many it remembers.
    Duration late{};
    MonoTime high_until = MonoTime::min();
  };
  Mean short_{8};
  Mean long_{48};
};

}  // namespace framelock
