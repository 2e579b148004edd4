// The second step from facts to incidents: which episodes are the effects of which.
#pragma once

#include "incident/episodes.h"

namespace framelock {

/// The episodes of one incident.
struct Story {
  std::vector<const Episode*> causes;  ///< Of one trouble. They began at once, in one place.
  std::vector<const Episode*> effects;
  std::vector<const Episode*> rivals;    ///< Of other stories. They may be the true cause of this one.
  std::vector<const Episode*> disputed;  ///< Effects in the stories of which this one is a rival.

  /// Whether the incident lasts until this effect ends. Most alarms merely linger for a few seconds.
  bool is_prolonged_by(const Episode& effect) const;
};

/// Each episode is a cause or an effect in exactly one.
std::vector<Story> find_stories(const Episodes& episodes);

}  // namespace framelock
