// Keeps a free-running sound in step with the show, by choosing which of its samples each frame is made from.
#pragma once

#include <optional>

#include "venue/twins/pairing.h"

namespace framelock::rtp {

inline constexpr SamplePosition kOneSample = SamplePosition{1} << 32;

/// From one position to another, the shorter way round.
inline double samples_between(SamplePosition from, SamplePosition to) {
  return static_cast<double>(static_cast<std::int64_t>(to - from)) / kOneSample;
}

/// The course is laid some seconds ahead. So a twin gateway has time to hear of it, and then makes the same
/// bytes, though no two measurements of the source agree.
class Steering {
 public:
  static constexpr int kSecondsAhead = 4;
  /// The share of its error that the course makes up in a second, and the most, in samples: 500 ppm is under
  /// a cent of pitch.
  static constexpr double kGain = 0.25;
  static constexpr double kMostCorrection = 24;
  /// A course that is this many samples out, which is 20 ms, is given up for a new one.
  static constexpr double kBreak = 960;

  /// But a source that is behind it by up to half a second may only be held up, and is given time to catch
  /// up.
  static constexpr double kMostHeldUp = 24'000;
  static constexpr Duration kTimeToCatchUp = 3s;

  /// Unless it has sent nothing for about as long as it is behind, and at least this long. It has then
  /// paused, and its timestamps have left the pause out.
  static constexpr Duration kLeastPause = 50ms;

  /// For each packet, with the time since the one before.
  void note_gap(ShowTime now, Duration gap);
  /// Lays the course further, or copies the lead's. A gateway that can do neither keeps one of its own, which
  /// must not air. Returns whether the course had to be broken off.
  bool steer(ShowTime now, const Guidance& guidance);
  /// Null unless it is the lead's, and the source is keeping to it.
  const Course* shared_course() const { return is_shared_ ? &course_ : nullptr; }

  /// Empty off either end of the course.
  std::optional<SamplePosition> lead_at(std::int64_t sample) const { return lead_on(course_, sample); }
  /// Where the source was last seen, in the show's samples.
  std::int64_t sighted_sample() const { return sighted_.sample; }

 private:
  struct Position {
    std::int64_t sample = 0;  ///< Of the show.
    SamplePosition lead = 0;
    double drift = 0;  ///< Samples by which the lead grows in a second.
  };

  static std::optional<SamplePosition> lead_on(const Course& course, std::int64_t sample);
  bool lay(ShowTime now);
  bool holds(ShowTime now, Duration patience);

  Course course_;
  Position sighted_;
  ShowTime on_course_at_;
  ShowTime resumed_at_;
  Duration pause_{};
  bool is_private_ = true;
  bool is_shared_ = false;
};

}  // namespace framelock::rtp
