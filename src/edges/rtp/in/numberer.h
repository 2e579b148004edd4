// Finds when each frame of an RTP source was captured. The gateway's table has the last word on its number.
#pragma once

#include <boost/circular_buffer.hpp>

#include "rtp/formats/media_clock.h"
#include "rtp/formats/payload.h"
#include "rtp/in/arrival_clock.h"
#include "show/rtp.h"

namespace framelock::rtp {

struct Numbering {
  /// The nearest. Empty if the source's timing is wrong, or is still being learned.
  std::optional<FrameNumber> frame;
  /// With a frame, it is a fault that has been worked round.
  Mismatch mismatch;
  /// The instant from which the frame was found, if the timestamp gave one.
  std::optional<ShowTime> captured;
};

class Numberer {
 public:
  /// How long one ntp-64 stamp serves for frames that have none.
  static constexpr Duration kStampLife = 5s;

  /// A source that `reorders` sends frames before their turn, as H.264 does for B-frames. One that
  /// `pauses`, as data does between cues, cannot be watched first, so each frame takes the best time there
  /// is.
  Numberer(Rate rate, Timing timing, Duration offset, bool reorders = false,
           std::int64_t clock_rate = kTicksPerSecond, bool pauses = false)
      : rate_(rate),
        timing_(timing),
        offset_(offset),
        clock_rate_(clock_rate),
        pauses_(pauses),
        arrivals_(rate.period(), reorders) {}

  Numbering number(std::uint32_t timestamp, std::optional<std::uint64_t> ntp, ShowTime arrival);
  Timing timing() const { return timing_; }
  Duration offset() const { return offset_; }
  void set_offset(Duration offset) { offset_ = offset; }

 private:
  /// A frame's arrival, and where its ntp-64 stamp puts the zero of the source's own clock.
  struct Sighting {
    ShowTime arrival;
    ShowTime zero;
  };

  std::optional<ShowTime> stamp_by_ntp(std::optional<std::uint64_t> ntp, ShowTime arrival,
                                       Duration source_time);
  Numbering number_by_arrival(ShowTime arrival, Duration source_time);
  double periods_in(Duration span) const { return to_seconds(span) * rate_.per_second(); }
  Mismatch check_age(Duration age) const;
  FrameNumber nearest(ShowTime captured) const { return rate_.frame_at(captured + rate_.period() / 2); }

  Rate rate_;
  Timing timing_;
  Duration offset_;
  std::int64_t clock_rate_;
  bool pauses_;
  std::optional<std::uint32_t> timestamp_;
  std::int64_t ticks_ = 0;                          ///< The source's clock, unwrapped, from its first frame.
  boost::circular_buffer<Sighting> ntp_stamps_{2};  ///< The newest first.
  ArrivalClock arrivals_;
  FrameNumber last_frame_ = 0;
};

}  // namespace framelock::rtp
