// Reads the length of a path's queue from the delays of its packets. A queue holds up every packet, while
// jitter lets some through quickly, so the measure is how much longer than usual the quickest one took.
#pragma once

#include <deque>

#include "media/traffic_log.h"

namespace framelock {

/// A queue this long means that a path is full. Ordinary jitter and a frame's own pacing stay well below it.
inline constexpr Duration kFullQueue = 20ms;
/// One this long is worth watching closely.
inline constexpr Duration kFillingQueue = kFullQueue / 2;

class QueueMeter {
 public:
  void add(const TrafficCount& count);
  void end_beat();
  /// The usual delay is the least since the call before last.
  void age_usual_delay() { usual_ = {Delays{}, usual_[0]}; }

  /// A packet of this beat was far quicker than one just before it. That is jitter, or a queue that is going.
  bool has_fallen() const;
  /// Empty if nothing has come in this beat or the one before.
  std::optional<Duration> queue(bool is_jittery) const;
  /// The usual delay. Empty if no packet has shown one.
  std::optional<Duration> usual_delay() const;

 private:
  struct Delays {
    std::uint32_t packets = 0;
    std::int32_t least_us = std::numeric_limits<std::int32_t>::max();
    std::int32_t most_us = std::numeric_limits<std::int32_t>::min();

    void add(const Delays& more);
    Duration spread() const { return most_us * 1us - least_us * 1us; }
    bool is_believed() const { return least_us != Delays{}.least_us; }
  };

  std::array<Delays, 2> recent_;  ///< This beat's and the one before.
  std::deque<Delays> earlier_;    ///< Of the beats before those that had packets, the newest first.
  std::array<Delays, 2> usual_;
};

}  // namespace framelock
