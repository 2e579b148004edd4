# A router whose state differed gave a wrong answer

**Found by** the test of the core, which changed one byte of a router's memory. That router refused a take that the other two aired.

**Cause.** It released an answer once a peer had saved the tick, though that peer's checksum differed, so long as the third router's word was on its way.

**Fix.** An answer also waits until one peer has shown the same state, at its tick or later. The checksum comes in the report that tells of the save, so that seldom adds any wait.

**Test.** `Divergence.TheOddOneOutGivesNoAnswerWhileTheThirdsWordIsOnItsWay`.

## What is left

Such a router still sends a wrong cut until the checksums meet, but [receivers do not play it](wrong-answers.md#a-router-that-differs) once another router contradicts it. Two that differ are settled by a restarted third that copies either.
Holding each cut for a peer's checksum would add a hop to every lead. A third that refused to join would turn an even chance of a wrong camera into a certain blackout, since two states cannot say which of them is right.
