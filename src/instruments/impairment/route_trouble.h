// Spikes and outages that come at random times, some of them on several paths together.
#pragma once

#include "impairment/chance.h"
#include "impairment/network_plan.h"

namespace framelock {

/// One link's share of the trouble between its two sites. It is a pure function of the seed and the time, so
/// links agree on what strikes them together while they share nothing, and traffic changes no draw.
class RouteTrouble {
 public:
  RouteTrouble() = default;
  /// The two sites have paths 1 to `paths`.
  RouteTrouble(const TroubleSettings& settings, std::uint64_t seed, const LinkName& link, Path paths);

  /// How long spikes hold a packet that is sent this long after the events' zero. Order is kept.
  Duration wait(Duration since_zero) const;
  bool is_out(Duration since_zero) const;

 private:
  struct Source {
    Recurrence recurrence;
    std::uint64_t seed = 0;
  };

  /// The most that is left of any one trouble, each of which wears off by `fade` for each unit of time.
  Duration left(const Source& source, double fade, Duration since_zero) const;
  bool is_struck(Chance& chance) const;

  Source spikes_;
  Source outages_;
  double shared_share_ = 0;
  Path path_ = 1;
  Path paths_ = 1;
};

}  // namespace framelock
