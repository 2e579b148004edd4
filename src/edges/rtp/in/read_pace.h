// When a thread that reads cameras looks at its sockets again. It would otherwise wake for every packet.
#pragma once

#include "show/timeline.h"

namespace framelock::rtp {

/// For one input. Packets in mid-frame can wait, since nothing is done with them until the frame is whole.
class ReadPace {
 public:
  static constexpr Duration kShortest = 1ms;
  /// Any more saves little, and lets the packets fall out of the cache.
  static constexpr Duration kLongest = 5ms;

  /// `room` is as in Input::set_room. The camera would take `time_to_fill` to fill its socket.
  void set(Rate rate, Duration room, Duration time_to_fill) {
    period_ = rate.period();
    patience_ = std::clamp(std::min(FrameTimeline::spare_for_reading(rate, room - period_), time_to_fill / 8),
                           kShortest, kLongest);
  }
  void note_whole_frame(MonoTime arrival) { next_whole_ = arrival + period_ + kJitter; }

  /// After a round of reading that began at `last`.
  MonoTime next(MonoTime last) const {
    const bool has_stopped = last > next_whole_ + period_;
    return has_stopped ? last + patience_ : std::clamp(next_whole_, last + kShortest, last + patience_);
  }

 private:
  static constexpr Duration kJitter = 200us;

  Duration period_{};
  Duration patience_ = kShortest;
  MonoTime next_whole_ = MonoTime::min();
};

}  // namespace framelock::rtp
