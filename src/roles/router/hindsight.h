// Works out, from how a venue's frames arrive, what other delays would have made of them.
#pragma once

#include "router/router_plan.h"
#include "show/crossing.h"

namespace framelock {

/// The delay that one frame called for.
struct Advice {
  Duration needed{};  ///< As it was sent.
  Duration clean{};   ///< From which on it would have been in time, however each delay has it sent.
};

class Hindsight {
 public:
  /// Takes note of the paths from the venue. Call it before each bunch of arrivals.
  void follow(MonoTime now, const LinkHealth& link);
  /// Empty for the first frames, since neither end has measured the paths by then.
  std::optional<Advice> advise(const Show& show, const Flow& flow, const Arrival& arrival) const;

 private:
  /// How long a frame's packets took, beyond the time that the gateway spread them over.
  struct Passage {
    std::vector<Duration> ways;  ///< As in `paths_`. Duration::max() for a path that lost its share.
    std::size_t paths = 0;       ///< It went by this many of the quickest.
    Duration enough{};           ///< Until the hub could make it.
    Duration trouble{};          ///< How much longer than usual that was.
    Duration shared_lag{};       ///< How late most of its paths were, as all are if the camera is.
  };

  Duration time_to_resend(Rate rate, const Arrival& arrival) const;
  Passage passage_of(const Show& show, const Flow& flow, const Arrival& arrival,
                     const Crossing& crossing) const;
  /// The longest time left in which the frame would have been late, on so many of the quickest paths.
  Duration time_too_short(Supply supply, const Passage& passage, std::size_t paths) const;

  std::optional<MonoTime> first_followed_;
  MonoTime last_followed_;
  std::array<Duration, kMaxPaths + 1> steady_ways_{};      ///< By Path, without the noise of the probes.
  std::array<Duration, kMaxPaths + 1> probed_troubles_{};  ///< The part of each that is not ordinary.
  std::vector<Duration> known_ways_;  ///< A path that is down is the failure that the least delay allows for.
  std::vector<Path> paths_;           ///< Those that are up, the quickest first.
  std::vector<Duration> ways_;        ///< Of those.
};

}  // namespace framelock
