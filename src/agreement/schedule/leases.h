// Which frames receivers may already have played on a lease, so that the schedule must leave them alone.
// docs/internals/leases.md gives the rules, and the reason why they need no clock.
#pragma once

#include <map>
#include <optional>

#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

/// How far a lease reaches past its tick.
inline constexpr Duration kLeaseLength = 80ms;

inline FrameNumber lease_frames(Rate rate) { return rate.frames_in(kLeaseLength); }

/// Drawn afresh whenever a receiver may have forgotten what it promised.
using HolderIncarnation = std::uint64_t;
inline constexpr HolderIncarnation kNoHolder = 0;

/// By receiver.
using Holders = std::map<Id, HolderIncarnation>;

/// The holders that have promised to use no earlier tick's lease from `tick` on, for all of a take's outputs.
struct Held {
  FrameNumber tick = 0;
  Holders by;
};

/// The part of a production's state that says who holds leases.
struct Leases {
  Holders holders;
  /// The last tick before which someone who is no longer listed may have been given a lease.
  std::optional<FrameNumber> unlisted_at;
};

/// Lists each receiver in that incarnation, or takes it off the list for kNoHolder.
void change_holders(Leases& leases, FrameNumber tick, const Holders& changes);
/// A cold start may bring back a list that is older than the leases that are out.
void doubt_holders(Leases& leases, FrameNumber first_tick);

bool is_held_by_all(const Leases& leases, FrameNumber tick, const Held& held);

/// The first frame that a command in `tick` may change. With nothing `held`, that of a slow cut.
FrameNumber first_unleased_frame(const Leases& leases, Rate rate, FrameNumber tick, const Held& held = {});

}  // namespace framelock
