# A router whose state differed logged cuts that never aired

**Found by** the storage test. A router under `schedule_diverged` had written rows of its own state, and exports served them.

**Cause.** It logged each tick as it committed it, a hop before any peer's checksum could come. And the checksum was made only when the state changed, so bad memory under a booking went unseen in a quiet show.

**Fix.** The log follows only a state that a peer has shown too. A router makes its checksum again as each booking falls due.

**Tests.** `MisreadBatch.LeavesNoWrongRowInAnyLog` and `Divergence.ABookingThatBadMemoryChanges*`.

**Wrong guess.** At first nothing counted as confirmed until a checksum had come. A `restart` notice for which there was no room was then dropped before the log had begun to note drops.
The state that a router joins with is its peers', so it counts.

**Cost.** A row is written up to one hop later. Each tick on which a booking falls due encodes the state once more.
