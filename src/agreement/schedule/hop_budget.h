// Which of the measured delays a production waits for. A router that is slower than that is treated as dead.
#pragma once

#include "schedule/timing.h"

namespace framelock::schedule {

/// Slowness in one router lengthens two hops, and slowness in one link lengthens one. So only what all the
/// working hops have in common must be waited for, and the two routers that are least affected always keep
/// each other's pace.
class HopBudget {
 public:
  /// `usual` is from the show file.
  void measure(const PerMember<Hop>& hops, const Hops& usual);
  /// Sets `waits()`, given the lead by which lateness is being judged.
  void fit(MonoTime now, Duration lead);
  /// A seat has gone to another router. The waits stay until they are next set, or every slot would be
  /// overdue.
  void forget_routes();

  const Hops& measured() const { return measured_; }
  /// What the lead should allow for.
  const Hops& allowed() const { return allowed_; }
  Duration wanted_lead() const { return lead_for(allowed_, usual_); }
  /// What the lead in force has room for.
  const Hops& waits() const { return waits_; }
  bool is_beyond_limit(int hop) const { return measured_[hop] > allowed_[hop]; }
  /// It has worked, and is now down or beyond its limit.
  bool is_troubled(int hop) const { return up_[hop] ? is_beyond_limit(hop) : least_[hop] != kNoHop; }
  /// Whether an exchange over this hop would end too late to save a frame.
  bool is_slow(int hop) const { return measured_[hop] > waits_[hop] + 2 * kGiveUpAfter; }

 private:
  /// The least by which a working hop exceeds its entry in `base`.
  Duration common_excess(const Hops& base) const;
  void adopt_lasting_routes(MonoTime now);

  Hops usual_{};
  Hops measured_{};
  PerMember<bool> up_{};
  /// Ever measured on its present route, in case the show file understates a hop.
  Hops least_{kNoHop, kNoHop, kNoHop};
  /// Since when a hop between hubs has been beyond its limit, and the least that it has been meanwhile.
  struct Growth {
    MonoTime since;
    Duration least{};
  };
  PerMember<std::optional<Growth>> growths_;
  Hops allowed_{};
  Hops waits_{};

  /// Two samples of hops that fitted the lead. The older is from before whatever trouble has just begun.
  std::optional<Hops> settled_;
  Hops settling_{};
  MonoTime next_sample_;

  static constexpr Duration kNoHop = Duration::max();
};

}  // namespace framelock::schedule
