// The timestamps that a stream of pictures may have had, and that a twin gateway may therefore have sent.
#pragma once

#include <boost/circular_buffer.hpp>

#include "venue/twins/frame_table.h"
#include "venue/twins/pairing.h"

namespace framelock {

/// Once timestamps have gone back, two pictures can fall in one period. It then belongs to the earlier, even
/// if this gateway dropped or lost that.
///
/// A **leap** is a step that is far longer than the stream's others. Its timestamp may be wild, and must not
/// shut out the pictures after it. Both twins see the same steps, however late they hear them, so neither
/// sends that picture and neither need count it.
class CarriedStamps {
 public:
  explicit CarriedStamps(TickScale scale) : scale_(scale) {}

  /// For each picture that comes in order. `tie` is as in TableFit.
  void note(const Sighting& sighting, std::uint32_t tie, bool was_heard_lately);
  /// The stream has had that timestamp.
  void count(std::uint32_t timestamp);
  /// Whether that picture is a leap, or an earlier one may be stamped `period_begins` or later.
  bool may_clash(const Sighting& sighting, std::uint32_t period_begins) const;
  /// The furthest frame that the twin may have given to a picture that was lost here.
  FrameNumber last_lost_frame() const { return last_lost_frame_; }
  /// When the timestamps may last have leapt.
  ShowTime steady_since() const { return steady_since_; }
  /// Both twins have seen the last jump back, and have changed the table for it.
  void forget() { furthest_ = furthest_at_overlap_ = std::nullopt; }

 private:
  /// The periods by which the step is longer than the stream's usual longest.
  double note_step(double periods);
  std::uint32_t ticks_in(double periods) const {
    return static_cast<std::uint32_t>(periods * scale_.period());
  }

  TickScale scale_;
  std::optional<std::uint32_t> last_;
  std::uint32_t last_tie_ = 0;
  FrameNumber last_lost_frame_ = 0;
  ShowTime steady_since_;
  double last_excess_ = 0;  ///< Of the step to `last_`, as `note_step` gave it.
  boost::circular_buffer<double> steps_ = boost::circular_buffer<double>(64, 1.0);
  std::optional<std::uint32_t> furthest_;             ///< Before `last_`.
  std::optional<std::uint32_t> furthest_at_overlap_;  ///< What that was when the stream was last behind it.
};

}  // namespace framelock
