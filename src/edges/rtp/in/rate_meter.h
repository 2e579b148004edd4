// Finds out whether a source sends frames at another rate than the show's.
#pragma once

#include <boost/circular_buffer.hpp>
#include <vector>

#include "time/rate.h"

namespace framelock::rtp {

/// A gross error, as of 25 for 50, shows in a few frames' timestamps. A fine one, as of 60 for 59.94, shows
/// in some seconds of arrivals, whatever the timestamps say. Nearly every measurement must agree, so that a
/// pause, a burst, a skipped frame or a rough stamp does not count.
class RateMeter {
 public:
  explicit RateMeter(Rate rate) : rate_(rate) {}

  /// `follows` says that the source has sent no frame since the last one that was added.
  void add(MonoTime arrival, std::uint32_t timestamp, bool follows);
  /// Frames a second.
  std::optional<double> other_rate() const { return gross_ ? gross_ : fine_; }

 private:
  static constexpr std::size_t kSteps = 15;
  static constexpr double kGrossError = 0.03;
  static constexpr std::size_t kSeconds = 8;
  /// Half of what parts 60 from 59.94, and five times a poor crystal's error.
  static constexpr double kFineError = 500e-6;

  void add_step(Duration stamped, Duration taken);
  void add_arrival(MonoTime arrival);

  Rate rate_;
  MonoTime last_arrival_;
  std::uint32_t last_timestamp_ = 0;

  std::vector<Duration> steps_;
  Duration steps_took_{};
  std::optional<double> gross_;

  FrameNumber frames_ = 0;        ///< In this second's worth.
  MonoTime began_ = kNever;       ///< When they began, by the quickest of them.
  MonoTime last_began_ = kNever;  ///< Likewise for the second's worth before.
  boost::circular_buffer<Duration> periods_{kSeconds};
  std::optional<double> fine_;
};

}  // namespace framelock::rtp
