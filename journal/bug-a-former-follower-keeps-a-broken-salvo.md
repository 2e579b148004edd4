# A former follower airs a salvo that was called off (open)

**Found by** the test of the fixes to forced files.

**How it shows.** One forced file removes a camera of a booked salvo, and ends a following. The other outputs lose the booking, and the former follower is still cut.

**Cause.** `Adopt` gives the follower's copy a name of its own, so that it can be cancelled by itself. The salvo is called off afterwards, by name.

**Why it is open.** To call off every copy, whatever its name, would also drop a booking that an output has held as its own since an earlier file. The copy would have to note the version that parted it. That was not built.

**Test.** The case `former_follower_airs_a_salvo_that_was_called_off`, which is expected to fail.
