// Tells a worker that has too much to do from one that is only catching up after a stop.
#pragma once

#include <utility>

#include "time/time.h"

namespace framelock {

class LagWatch {
 public:
  /// `lag` is how long the newest packet that it has read had waited.
  void update(MonoTime now, Duration lag) {
    const bool has_stopped = lag > std::exchange(last_, lag) + kStop;
    if (lag > kShortLag && lag >= least_ && !has_stopped) return;
    least_ = lag;
    last_gain_ = now;
  }
  /// Packets keep waiting, and it gains nothing on them.
  bool is_overloaded(MonoTime now) const { return now - last_gain_ > kLasting; }

 private:
  /// A worker with time to spare gets under this in every period.
  static constexpr Duration kShortLag = 3ms;
  static constexpr Duration kLasting = 120ms;
  /// Too much work adds far less than this in one turn.
  static constexpr Duration kStop = 20ms;

  Duration last_{};
  Duration least_{};  ///< Since it last stopped or had caught up.
  MonoTime last_gain_;
};

}  // namespace framelock
