# A booking that was stuck in a desk aired after its cancel

**Found by** the check of clients' records. The operator had no answer, cancelled at another desk, and was told that there was no such booking. The first desk then ran again.

**Cause.** A cancel left [a trace for held-up bookings](bug-held-up-commands.md) only where it had removed one.

**Fix.** A cancel that finds nothing is remembered by what it named, for as long as its answer. A booking that it would have removed, and that was pressed over a second
before it, is refused. Counting such a cancel against the whole output was set aside: a mistyped one would refuse the rest of a rundown that was loading.

**Test.** `HeldUp.ABookingGivesWayToTheCancelThatMissedIt`. **Cost.** Four numbers in the store for each such cancel, for 30 s.
