// What a show puts on the wide area, path by path.
#pragma once

#include <map>
#include <optional>

#include "show/show.h"

namespace framelock {

/// From one site to another. Id{} at one end stands for all other sites together, as in Show::capacities.
using Line = std::pair<Id, Id>;

struct Bandwidth {
  double in_mbps = 0;
  double out_mbps = 0;
};

/// Protection and headers are included.
struct Traffic {
  std::map<Line, std::map<Path, double>> lines;  ///< In Mbit/s.
  std::map<Id, Bandwidth> nodes;                 ///< Over all paths together.

  double mbps(Line line, Path path) const;
};

/// Every layer has one camera on air and another on preview. The rest is up to the day.
struct Conditions {
  /// Each line has the fastest cameras that it could be asked for, and standbys send. Otherwise every camera
  /// is as likely as any other, and standbys are spared.
  bool is_busiest = false;
  double loss = 0;
  std::optional<Path> dead_path;
  bool twins_are_alone = false;  ///< Each twin gateway sends as if the other were dead.
  bool counts_bursts = false;    ///< A frame that has less than a period to leave in counts at that pace.
};

Traffic traffic_of(const Show& show, const Conditions& conditions);

/// What to order by.
struct TrafficRange {
  Traffic usual;
  Traffic worst;  ///< Each figure is its own worst: the busiest, with 1% loss and one path or twin dead.
};

TrafficRange traffic_range(const Show& show);

}  // namespace framelock
