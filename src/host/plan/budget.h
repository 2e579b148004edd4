// Where a production's time goes, from the show file's usual delays.
#pragma once

#include <set>

#include "show/show.h"

namespace framelock {

struct Budget {
  Id farthest_venue{};
  Duration intake{};   ///< Until a real camera has delivered its frame: its latency, and a period.
  Duration way{};      ///< From that venue to a replica, by its second quickest path, with usual jitter.
  Duration sending{};  ///< Putting a frame on the wire in a hurry, at the venue and again at the router.
  Duration
      in_hand{};    ///< What is left of the delay for trouble. Below zero, that venue's frames come too late.
  Duration lead{};  ///< From a take reaching the routers to the first frame that it can cut.

  bool has_time_to_resend() const { return in_hand >= 2 * way; }
};

Budget budget_of(const Show& show, const Production& production);

/// From capture to playout, at each receiver by name. A receiver's outputs may differ in it.
std::set<std::pair<std::string, Duration>> playout_times(const Show& show, const Production& production);

/// The longest that a camera at this venue may take from capture to its gateway, and still air.
Duration latency_allowed(const Show& show, const Production& production, Id venue);

/// The shortest delay at which an operator in `hub` can cut a previewed camera on the frame that they saw.
Duration delay_to_cut_on_sight(const Show& show, const Production& production, Id hub);

}  // namespace framelock
