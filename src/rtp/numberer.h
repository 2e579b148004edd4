// Gives each frame of an RTP source the number of the instant at which it was captured.
#pragma once

#include <deque>

#include "rtp/payload.h"
#include "show/rtp.h"

namespace framelock::rtp {

struct Numbering {
  /// Empty if the source's timing is wrong, or is still being learned.
  std::optional<FrameNumber> frame;
  Mismatch mismatch;
  /// The source has drifted so far from the show's frames that a number was skipped or used twice.
  bool slipped = false;
};

class Numberer {
 public:
  /// A free-running source is watched for this long before its first number.
  static constexpr Duration kSettling = 250ms;
  /// Its quickest frame in this long gives its timing.
  static constexpr Duration kTransitWindow = 1s;
  /// One of its frames that is this much slower than the quickest may follow a pause, so it has no number.
  static constexpr Duration kDoubtfulLateness = 250ms;
  /// How long one ntp-64 stamp serves for frames that have none.
  static constexpr Duration kStampLife = 5s;
  /// A source keeps its step with the show's frames until it is this many periods from them. The part above
  /// one half is what keeps a source that lies between two frames from flapping.
  static constexpr double kSlipPeriods = 0.7;

  Numberer(Rate rate, Timing timing, Duration offset) : rate_(rate), timing_(timing), offset_(offset) {}

  Numbering number(std::uint32_t timestamp, std::optional<std::uint64_t> ntp, ShowTime arrival);
  void set_offset(Duration offset);

 private:
  /// A frame's arrival, and where that or its stamp puts the zero of the source's own clock.
  struct Sighting {
    ShowTime arrival;
    ShowTime zero;
  };
  struct Numbered {
    FrameNumber frame = 0;
    Duration source_time{};
  };

  std::optional<ShowTime> stamp_by_ntp(std::optional<std::uint64_t> ntp, ShowTime arrival,
                                       Duration source_time);
  std::optional<ShowTime> stamp_by_arrival(ShowTime arrival, Duration source_time);
  Mismatch check_age(Duration age) const;
  Numbering snap(ShowTime captured, Duration source_time);

  Rate rate_;
  Timing timing_;
  Duration offset_;
  std::optional<std::uint32_t> timestamp_;
  std::int64_t ticks_ = 0;  ///< The source's clock, unwrapped, from its first frame.
  std::optional<Sighting> last_stamp_;
  std::deque<Sighting> quickest_;  ///< Each is slower and newer than the one before.
  ShowTime settled_;
  std::optional<Numbered> last_;
};

}  // namespace framelock::rtp
