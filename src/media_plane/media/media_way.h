// How long media itself takes on one path, from its sender's clock to its recipient's. Probes time a round
// trip between other ports, so they miss a route that only media takes, and count a queue on the way back.
#pragma once

#include <optional>

#include "link/health.h"

namespace framelock {

struct MediaWay {
  std::optional<Duration> soonest;   ///< Of any packet, in the last 10 to 20 s of traffic.
  std::optional<Duration> at_least;  ///< All through the last 0.8 s, some packets have taken this long.
  std::optional<Duration> at_most;   ///< In that time, none has taken longer.

  /// Media is slower than probes say, by more than a frame's own bursts would make it.
  bool is_late(const PathHealth& probes) const { return at_least > probes.way() + 5ms; }
  /// Probes are quicker to show a change, and need no media. So their way holds, unless media belies it.
  Duration way(const PathHealth& probes) const {
    if (at_most && probes.way() > *at_most + PathHealth::kOrdinaryJitter) return *at_most + 2ms;
    return at_least && is_late(probes) ? *at_least : probes.way();
  }
};

using MediaWays = std::array<MediaWay, kMaxPaths + 1>;  ///< By Path.

}  // namespace framelock
