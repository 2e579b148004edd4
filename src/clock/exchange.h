// What the probes of a link bring to the clock.
#pragma once

#include <optional>

#include "time/time.h"

namespace framelock {

/// A probe each way on one path. The peer's two times are on its own monotonic clock, which nothing steers.
struct Exchange {
  MonoTime sent;
  MonoTime peer_received;
  MonoTime peer_sent;
  MonoTime received;

  Duration round_trip() const { return (received - sent) - (peer_sent - peer_received); }
};

/// A locked node's show time.
struct OnAir {
  ShowTime time;
  double skew = 0;  ///< Against its monotonic clock, leaving out any correction that is under way.
  Duration error{};
  ShowTime since;  ///< When it locked.
  /// Most of the timekeepers' hosts have borne this time out, or a schedule has run on it. Until then it is a
  /// guess, which they may overrule.
  bool confirmed = false;
};

/// A node's clocks at the moment when it sent a probe.
struct ClockReport {
  ShowTime host;
  std::optional<OnAir> on_air;
  /// All the time that this node has had to make up, and that its host clock had lost too.
  Duration host_lost{};
};

}  // namespace framelock
