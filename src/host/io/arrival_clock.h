#pragma once

#include <algorithm>

#include "time/time.h"

namespace framelock {

/// Tells how long a socket's packets have waited. The kernel stamps them by the wall clock, which may step
/// while they wait. Nothing but a step changes how far that is ahead of the monotonic clock. A slew
/// changes the rate of both, so the answer is by the crystal.
class ArrivalClock {
 public:
  /// The clocks, at one moment.
  struct Reading {
    Duration monotonic{};
    Duration wall_ahead{};
    Duration crystal = monotonic;
  };

  /// Every later packet arrives after this moment.
  void note_empty(const Reading& now) { empty_ = now; }

  /// After a step, a stamp may be from before it or after. The right reading is the later that is not to
  /// come.
  Duration age(Duration stamp, const Reading& now) const {
    const Duration span = now.monotonic - empty_.monotonic;
    Duration age = span;
    for (const Duration wall_ahead : {now.wall_ahead, empty_.wall_ahead}) {
      const Duration waited = now.monotonic + wall_ahead - stamp;
      if (waited > -kReadingError) age = std::min(age, waited);
    }
    if (age <= 0ns) return 0ns;
    return age + scaled(now.crystal - empty_.crystal - span, to_seconds(age) / to_seconds(span));
  }

  /// How far apart the parts of a reading may be taken.
  static constexpr Duration kReadingError = 50us;

 private:
  Reading empty_;
};

}  // namespace framelock
