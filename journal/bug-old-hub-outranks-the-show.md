# Snapshots of a hub that had been left outranked the running show

**Found by** the test of known bugs. A production moved from hub a to hub b. Two or three of hub a's routers were put back to snapshots from before the move, and booted before their network.
When it came, the output went back to the old camera, and a booking and a lock went.

**Cause.** The old routers started among themselves, under a number taken from the clock, and told every node of their seats. The higher number won.
Hub b's routers had not left their generation, as it first seemed. They went on committing, but no node took them to have seats, and the two generations never spoke. That is why the move back never ended.

**Fix.**
- A start is news only if it changes the routers. So the old hub's word stays older than the move, and it learns of that.
- Routers learn the seats from desks too, and a state in which two routers have since lost their seats starts nothing.
- A member whose seats are ruled out reports to the routers that are said to have them. Of two running generations, the one with more commands from before they parted goes on, and tells of its seats again.
  That covers an old hub that ran for long enough to seat a spare.

**Wrong guesses.** "The older generation wins" fails once the sound hub has had a cold start of its own. "Yield to whoever still commits" would let a router that wakes from a pause, and commits what was queued for it, end a sound generation.
So a rival must be seen to commit for a second.

**Tests.** `OldDisks.OfRoutersThatWereLeftCostTheShowNothing`, `OldDisks.OfAWholeHub*`, `OldDisks.FromBeforeAMove*`, `Rivals.*`.

**Cost.** None in the plain case. If the old hub has seated a spare, nodes follow it for about 2 s after the meeting.
