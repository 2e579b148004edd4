// A router's side of one production's leases: it writes them, gathers the holders' promises, and proposes
// changes to the list. It has no socket or clock.
#pragma once

#include <span>

#include "schedule/lease_messages.h"

namespace framelock {

/// For the frames of these outputs from `first` on. `state` is that after `tick`.
Lease write_lease(const ScheduleState& state, FrameNumber generation, FrameNumber tick, Id receiver,
                  std::span<const Id> outputs, FrameNumber first);

/// Whether a take in `tick` would land on a leased frame, if it were let.
bool needs_hold(const ScheduleState& state, FrameNumber tick, const JudgedCommand& judged);

class Lessor {
 public:
  void hear(Id receiver, const HolderMessage& message);

  /// Notes that a take of these outputs is meant for `tick`. Promises for earlier ticks are forgotten.
  void want_hold(FrameNumber tick, const Changes& changes);
  /// Whether that is already noted.
  bool wants_hold(FrameNumber tick, const Changes& changes) const;
  /// What the holders have yet to be asked.
  std::optional<Hold> take_request();
  /// Those that have promised for all these outputs.
  Held held(const Changes& changes) const;

  /// What to change in the list, so that it has the `reachable` receivers that have asked, and no others.
  Holders take_changes(const Leases& leases, const std::set<Id>& reachable);

 private:
  FrameNumber tick_ = 0;
  std::map<Id, Holders> promises_;  ///< For `tick_`, by output.
  std::set<Id> unasked_;
  Holders applicants_;
};

}  // namespace framelock
