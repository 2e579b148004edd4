# A cancelled booking aired after a forced move back

**Found by** the test of seats. A production moved to hub b, where a booking was cancelled and a lock ended. Hub b died, and the production was forced back. The booking aired, and the lock was back.

**Cause.** A router that leaves keeps its last state, and an order took the most advanced state of its founders, whether or not they had seats.

**Fix.** A router notes on its disk that the schedule has gone on without it. An order uses its state only as a later state of a seated router's.
Deleting the state on leaving would be simpler, but for a moment the leaver may be one of the two disks that have an answer.

**Tests.** `OldDisks.OfRoutersThatWereLeftBringNothingBack*`.

**Wrong guess.** At first the old state also counted if every desk showed that nothing had been answered since. The test of the fixes removed the dead hub's desk in the forced file, and the booking aired again.

**Cost.** Such a move starts on the initial cameras, as the manual always said.
