// Chooses the twin receiver to which a replica sends nothing, so that the other may act alone. It goes by
// timers, which is safe: a wrong choice can cost frames, but cannot make the legs differ.
#pragma once

#include <array>
#include <optional>

#include "time/time.h"

namespace framelock {

/// For one pair's copies of one output. Twins are 0 and 1, in the order of their legs.
class TwinFence {
 public:
  /// Links lapse and return one by one when it is the router that has stood still.
  static constexpr Duration kPatience = 200ms;
  /// How long a twin is believed, that says its leg is silent.
  static constexpr Duration kReportHold = 150ms;
  /// When both legs are silent, each twin is fenced in turn for this long, by show time so that replicas
  /// agree.
  static constexpr Duration kTurn = 1s;

  void on_silent_leg(MonoTime now, std::size_t twin) { silent_until_.at(twin) = now + kReportHold; }
  std::optional<std::size_t> choose(MonoTime now, ShowTime time, std::array<bool, 2> is_linked);

 private:
  std::array<MonoTime, 2> silent_until_{};
  std::array<bool, 2> was_linked_{};
  MonoTime links_changed_;
  std::optional<std::size_t> out_of_reach_;
};

}  // namespace framelock
