// From which frame a camera that nobody has asked for can be promised.
#pragma once

#include "node/node.h"
#include "schedule/command.h"
#include "schedule/member.h"

namespace framelock {

/// When a production's replicas ask for the cameras that a batch names.
struct AskTimes {
  ShowTime expected;  ///< If the command came to all of them as it usually does.
  /// By member: if the batch itself is the first that they hear of it. It cannot be decided unless they do.
  schedule::PerMember<ShowTime> latest{expected, expected, expected};
  bool was_slow_itself = false;
};

/// Whether this router, or its hub, has lately been slow or cut off. If so, what it has measured of the ways
/// to venues is its own trouble, and no reason to wait.
bool was_slow_itself(const schedule::Member& member, MonoTime now);

/// The first frame from which every replica gets all these cameras. It is captured after the expected request
/// reaches the venue, and can still be fetched in time from the venue's recent frames after the latest.
FrameNumber first_cold_frame(Node& node, MonoTime now, const Production& production, const Changes& changes,
                             const AskTimes& asked);

/// No owner names an earlier frame for a command that reached this router now, in the usual way.
FrameNumber soonest_cold_frame(Node& node, MonoTime now, const Production& production,
                               const Changes& changes);

/// From a request for these cameras until this router can know that every replica has a first frame of each.
Duration time_to_fetch(Node& node, MonoTime now, const Production& production, const Changes& changes,
                       bool was_slow_itself);

Duration quickest_round_trip(Node& node, MonoTime now, Id venue);

/// A camera from each venue, standing for whichever the schedule finds when it decides an entry.
Changes any_cameras(const Show& show, const Production& production);

/// Null unless the production may show it.
const Flow* usable_source(const Show& show, const Production& production, Id id);

}  // namespace framelock
