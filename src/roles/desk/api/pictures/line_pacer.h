// Fits one viewer's pictures to their line, by how long each instant takes to be confirmed. A queue anywhere
// on the way makes pictures old long before the desk's own socket fills.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "time/rate.h"

namespace framelock {

/// Tiles of grade 0 are as their venues made them, and those of each later grade are smaller.
inline constexpr int kTileGrades = 5;

class LinePacer {
 public:
  /// Unless the viewer `is_paced`, it confirms nothing, and nothing is held back.
  LinePacer(Rate rate, bool is_paced) : rate_(rate), is_paced_(is_paced) {}

  bool is_paced() const { return is_paced_; }
  bool is_narrow() const { return budget_.has_value(); }
  bool may_send(MonoTime now) const;
  /// For an instant whose tiles have that many bytes at grade 0.
  int choose_grade(std::size_t full_bytes);
  /// `took` is the time that it took to make.
  void note_sent(MonoTime now, FrameNumber frame, std::size_t bytes, Duration took = {});
  /// False if no such instant is awaited.
  bool note_got(MonoTime now, FrameNumber frame);

  /// From an instant's being ready at the desk until an answer to it is back there. Zero until that is known.
  Duration round_trip() const { return round_trip_; }

 private:
  struct Sent {
    FrameNumber frame = 0;
    MonoTime at;
    double bytes = 0;
    Duration took{};
  };
  struct Round {
    MonoTime began;
    double bytes = 0;  ///< Confirmed since.
    int instants = 0;
    Duration quickest = Duration::max();
    MonoTime last_at = began;
    std::pair<Duration, double> longest_wait;  ///< For one instant, and that one's bytes.
  };

  void end_trial(double bytes);
  void end_round(MonoTime now);
  Duration empty_trip() const { return std::min(quickest_[0], quickest_[1]); }

  Rate rate_;
  bool is_paced_;
  int trials_left_ = 3;  ///< The first instants go one at a time, to find a budget to begin with.
  std::deque<Sent> awaited_;
  std::optional<double> budget_;  ///< Bytes a second. Empty while the line carries everything.
  MonoTime next_send_ = MonoTime::min();
  int grade_ = 0;
  double full_bytes_ = 0;
  std::array<double, kTileGrades> shares_{1, 0.4, 0.29, 0.23, 0.16};  ///< Of grade 0's bytes, as last seen.

  Round round_;
  MonoTime cut_at_ = MonoTime::min();
  Duration trip_at_cut_{};  ///< The last round's quickest, if that round cut the budget.
  double proven_ = 0;       ///< The most bytes a second that have lately passed with no queue.
  double carried_ = 0;      ///< Bytes a second, when the line was last full.
  /// The quickest trips in this span and in the last.
  std::array<Duration, 2> quickest_{Duration::max(), Duration::max()};
  MonoTime span_ends_ = MonoTime::min();
  Duration round_trip_{};
};

}  // namespace framelock
