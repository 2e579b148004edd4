# A forced file ended a salvo that named nothing which it removed

**Found by** the test of the record.

**How it showed.** The removed camera was on a leader's second layer. A salvo named the first layer of that leader and of its follower, and a third output. All three lost the booking.

**Cause.** The follower's cut had borrowed the second layer from its leader, and the sweep took a borrowed layer for one that the take had named.

**Fix.** Borrowed layers do not count. They are filled in again once the leader has been cut away.

**Test.** `Follower.KeepsABookingThatOnlyBorrowedACameraWhichIsRemoved`.

**Cost.** Nothing that was measured.
