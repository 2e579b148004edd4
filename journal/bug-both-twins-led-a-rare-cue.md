# Both twins led a rare cue, and it aired twice

**Found by** the connectors test, and left by [the cadence's grid](bug-twin-cadence-added-up-its-rounding.md). A restart of the first gateway during one cue was enough.

**Cause.** The second gateway leads a cue if the first missed the one before. The first always leads one. After a minute they have no cadence, so each went by its own arrival.

**Fix.** Between cues, the second reports that it will lead the next, and the first leaves it that.

**Tests.** `TwinStream.ACueIsSentOnceAMinuteAfterTheLastThatTheFirstHeard` and `TwinStream.EachRareCueIsSentOnceWhileEitherIsDownAndAfterItReturns`.

**Cost.** That cue now rests on the second gateway alone, as others after a minute's silence rest on the first.
So with cues 40 s apart, if the first misses one and the second the next, that one is lost though the first has it: `TwinStream.KnownBugACue*`.

**Wrong guess.** That the first could yield whether or not they have a cadence. The second then led more often, and a jump just after one of its cues found neither leading.

## Left
A cue cannot wait for the twin's word, so each gateway decides from its own arrival and what it knew before. That rules out a mend at the gateways for these:

- **The first cue after a long silence, which the lead misses.** If the other sent it, it would do so too when the lead has it. Each maps its own arrival to a frame,
  and any such map has an edge that two arrivals can straddle. So a lost cue would be traded for one that airs twice.
- **A jump in the timestamps.** A jump back looks to the lead just as its own late arrival does, in which case the twin has already sent the cue by the cadence.
  A jump ahead has such an edge too, and a lower one would be met by ordinary jitter.

Both need a cue to bear an identity, by which a receiver can drop the second. That is a change to the wire, and was not tried.

A cue that comes over 2 ms behind an inserter's first false marker can be saved only by holding every frame of data for a period. That would make data late that is now in time, and was not tried either.
