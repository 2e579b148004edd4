# Twin gateways aired cues twice, and pictures at wrong instants

**Found by** the connectors test. With no fault, 3 of 107 cues that bore their own instants aired twice, and some up to 3 frames off.
One picture whose timestamp was half a period out put the next 151 at wrong instants.

**Cause.** A cadence rounded each step to whole periods, and then took the picture's timestamp as its own. So the rounding added up, and a
twin that stepped from an older cadence rounded otherwise. Steps of 1.5 and 0.5 made 3, and the slip back took 3 s of notice.

**Fix.** A cadence moves along a grid of its own, so the steps by which it gets anywhere make no difference. Drift is measured at the grid's point.

**Wrong guess.** A grid that never moves. A camera that stamps each picture by the wall clock wanders across any grid, and would flap
midway between two points. So the lead moves the grid to a stream that has made three steps in a row of about whole periods (for data, of one period).

**Test.** `TwinStream.EachCueIsSentUnderOneNumberNearItsInstant`, `TwinStream.ATimestampThatIsHalfAPeriodOutMovesNoOtherPicture` and, for the
wrong guess, `TwinStream.TimestampsThatWanderAcrossTheGridDoNotFlap`.

**Cost.** A cue between two frames may be 1.2 periods from its instant: half from the grid, and 0.7 that the grid may drift before it slips.

**Left, and since mended.** [Coarse timestamps](bug-coarse-stamps-at-twin-gateways.md), and [a cue that both twins led](bug-both-twins-led-a-rare-cue.md).
