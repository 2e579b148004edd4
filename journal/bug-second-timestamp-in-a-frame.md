# Data was lost if its frame already had some

**Found by** the clients' test. At each slip of a fast free camera, a picture that aired lost its data. An inserter that stamped its cues 5 ms
after its captions aired 0 of 20.

**Cause.** Two timestamps fell on one frame, and the second was dropped, as a picture is. At a slip, data comes before its picture is whole, so
the dropped picture's had already taken the next number.

**Fix.** Data for the frame that has just left goes with the next frame's, or alone under that number if none comes within one and a half periods.
Data for older frames is still dropped, since it may be a copy.

**Not built.** Holding every frame for a period would put both in their own frame, but [loses data at short delays](bug-cues-in-odd-packets.md).

**Test.** `DataIn.ASecondTimestampInAFrameGoesWithTheNextFrameOrElseAlone` and `DataIn.AFastInsertersSlipLosesNothingAndKeepsTheOrder`.

**Cost.** None for other data.

**Left.** Such data airs a frame late: `DataIn.KnownBugASecondTimestampInAFrameAirsWithThatFrame`.

**It brought a bug.** What a frame carries now depends on when its packets come, so twin gateways can differ: `DataIn.KnownBugASecondTimestampLeavesALateNextFrameItsData`.
With a second timestamp in every frame and up to 25 ms of jitter at one twin, 9 to 13 of 2,120 captions were lost and 2 to 9 aired twice, in three runs.
With 10% loss at one twin, 5% of all packets were lost. The mend stays, since without it every packet of the second timestamp is lost, at a lone gateway too.
