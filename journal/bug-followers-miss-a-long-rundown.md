# Followers that were added under a long rundown missed the next booking

**Found by** the test of size.

**How it showed.** A leader had 1,000 bookings, and six followers were added or unlocked. Three got them all, one got 96, and two stayed on the old camera when the next one aired.

**Cause.** Copies stop at 4,096 bookings, and the first followers used that room on bookings that were hours away.

**Fix.** When an unlocked follower lacks a booking that is under 15 s away, a router puts an entry in its slot. That copies the next 30 s to every follower, room or no room.
Sharing the room out evenly was not built: it would take back copies that operators have seen. Lifting the limit would let one state reach 17,000 cuts, which every changed tick reads.

**Test.** `Followers.ThatAreAddedUnderALongRundownMissNoBookingThoughThereIsNoRoomForAll`.

**Cost.** Past the limit, a follower lists only its near bookings. The entry is new, so the store's format is 8. Older ticks never ask for it, and replay as they did.
