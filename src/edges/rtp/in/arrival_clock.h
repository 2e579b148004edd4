// Tells when a free-running source's frame would have arrived, had nothing held it up.
#pragma once

#include <deque>
#include <optional>

#include "time/time.h"

namespace framelock::rtp {

/// Queues only ever delay a frame, so the quickest of the recent ones ties the source's clock to the show's.
/// A frame that is far from that tie is odd. One changes nothing, a run of them moves the tie, and a source
/// that keeps moving it has timestamps that are of no use.
class ArrivalClock {
 public:
  /// A source is watched for this long before its first frame has a time.
  static constexpr Duration kSettling = 250ms;
  static constexpr Duration kWindow = 1s;
  /// A frame is odd if it is this much quicker, or this much slower, than the quickest.
  static constexpr Duration kOddlyEarly = 7ms;
  static constexpr Duration kOddlyLate = 20ms;
  /// A frame that is slower still may have waited in a queue, but not for longer than this.
  static constexpr Duration kLongestQueue = 250ms;
  /// This many odd frames in a row move the tie, if they are early, or late by much the same amount.
  static constexpr int kOddRun = 4;
  static constexpr Duration kSteady = 1ms;
  /// A sender that is short of CPU is late by varying amounts, so that takes this many times as long.
  static constexpr int kUnsteadyFactor = 4;
  /// Each the same way as the last, and within a window of it.
  static constexpr int kMovesOfUselessStamps = 3;

  enum class Stamp : std::uint8_t { kSettling, kGood, kOdd, kUseless };
  struct Reading {
    Stamp stamp = Stamp::kSettling;
    ShowTime time;  ///< The arrival itself, unless the stamp is good.
  };

  /// A source that `reorders` sends frames before their turn, as H.264 does for B-frames.
  ArrivalClock(Duration period, bool reorders) : period_(period), leeway_(reorders ? kLongestQueue : 0s) {}

  Reading read(ShowTime arrival, Duration source_time);

 private:
  /// A frame's arrival, and where that puts the zero of the source's own clock.
  struct Transit {
    ShowTime arrival;
    ShowTime zero;
  };

  void add(Transit transit);
  void follow_odd_run(Transit transit, bool is_late);

  Duration period_;
  Duration leeway_;
  std::deque<Transit> quickest_;  ///< Each is slower and newer than the one before.
  ShowTime settled_;
  ShowTime last_zero_;
  ShowTime early_at_;
  int evidence_ = 0;
  bool moved_later_ = false;
  int moves_ = 0;
  ShowTime moved_at_;
};

}  // namespace framelock::rtp
