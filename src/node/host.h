#pragma once

#include <string_view>

#include "time/time.h"
#include "wire/id.h"
#include "wire/port.h"

namespace framelock {

/// A node's threads. The first is control, and worker w is lane w + 1.
inline constexpr int kControlLane = 0;

/// All that a node's logic gets from the machine. A process has one kind, and the simulator another.
/// Any thread may call it.
class Host {
 public:
  virtual ~Host() = default;

  virtual Port& port(int lane) = 0;
  /// The host's own idea of TAI at `now`. It may be wrong, and may step.
  virtual ShowTime wall(MonoTime now) = 0;
  /// Fit for keys in a process, and seeded in the simulator.
  virtual std::uint64_t random() = 0;

  /// Whether a drill is judging this node. The rest is for drills alone, and no decision rests on it.
  virtual bool recording() const = 0;
  /// Adds a line to the record (node/record.h). It outlives a kill.
  virtual void record(std::string_view line) = 0;
  /// The judge's time at this moment, which no clock fault touches.
  virtual ShowTime true_time() = 0;
  /// What it read at a moment just past.
  virtual ShowTime true_time_at(MonoTime at) = 0;
  /// Whether a drill has turned this synthetic camera off.
  virtual bool camera_off(Id camera) = 0;
};

}  // namespace framelock
