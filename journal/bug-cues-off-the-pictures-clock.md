# Twin gateways lost or doubled a cue that was not on its picture's clock

**Found by** the test of the media fixes. An inserter with its own clock sent a cue a second. One packet lost at the first gateway lost the
cue, a lost feed lost one or two, and the first cue after the feed's return aired on two frames. The doubling came with
[an earlier fix](bug-cues-lost-at-twin-gateways.md), which let the second gateway lead rare cues.

**Cause.** A stream ends after 400 ms of silence, and its cadence ended with it. So each rare cue was numbered afresh by whoever led, and the
other could not send it. When both took the lead, each went by its own arrival.

**Fix.** A cadence for data outlasts its stream by 60 s, counted in timestamps so that both twins agree on its end. They go on reporting it,
and each keeps the later, so one that has restarted or lost its feed learns it. A cue whose timestamp tells the time needs none.

**Not built.** Keeping the whole stream alive for 60 s would keep the lead with a gateway that has lost an inserter of its own. A cadence
with no end would let a clock of 100 ppm put a cue 18 frames out after an hour.

**Test.** `TwinGateways.EachRareCueAirsOnceWhicheverMissesItOrRestarts` and `TwinGateways.ACueThatTellsItsOwnTimeAirsFromEitherHoweverRare`.

**Cost.** One more report in each twin's status for a minute after such a cue.

**Left.** A free inserter's first cue after a minute of silence has no cadence, and is lost if the first gateway misses it. The second can
tell that only by waiting for its twin's word, which takes longer than most delays.
`TwinGateways.KnownBugAFreeCueAfterMinutesOfSilenceAirsThoughTheFirstMissesIt` shows it.
