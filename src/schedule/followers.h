// The state machine's rules for an output that follows another (docs/followers.md).
//
// A follower has cuts of its own, so nothing that reads the schedule need know of leaders. While it is
// unlocked, it has one on each frame for which its leader's picture is booked. Once it has gone along with
// one take, it has one for each later take too. Each such cut brings every layer to the leader's source, but
// for those that a take named for the follower itself.
#pragma once

#include "schedule/machine.h"

namespace framelock {

/// Puts into a take's changes the followers that go along with it, and takes out those that do not.
void add_followers(const ScheduleState& state, const Command& take, Changes& changes);

/// An output that follows no longer keeps the bookings that it has, as its own. One that gets another leader
/// loses the old one's, starting at `from`, by when the sources that then stay on air can arrive.
void adopt_leaders(ScheduleState& state, FrameNumber tick, FrameNumber from, const std::map<Id, Id>& leaders);
/// Keeps what a command says of leaders, where no Adopt has said it.
void learn_leaders(ScheduleState& state, const Command& command);
/// The same from a router, which names every follower.
void learn_leaders(ScheduleState& state, FrameNumber tick, const std::map<Id, Id>& leaders);

/// Makes an output's cuts obey the rules above, from a frame that no lease covers. Does nothing unless it
/// follows another.
void keep_in_step(ScheduleState& state, OutputState& follower, FrameNumber from);
/// The same for every output, from the frame of a slow cut.
void keep_all_in_step(ScheduleState& state, FrameNumber tick);

/// A follower gets a booking that is this near even past kMaxBookingsWithCopies, so it misses none.
inline constexpr Duration kNearBooking = 30s;
/// Whether an unlocked follower lacks one that is half as near. A router then asks for the copies.
bool lacks_near_bookings(const ScheduleState& state, FrameNumber tick);
void copy_near_bookings(ScheduleState& state, FrameNumber tick);

}  // namespace framelock
