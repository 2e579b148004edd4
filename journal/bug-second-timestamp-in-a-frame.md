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

**Left.** Such data airs a frame late: `DataIn.KnownBugASecondTimestampInAFrameAirsWithThatFrame`. By the code, twin gateways can differ on which
frame has it, if one lost the frame's first packet or had the slipping picture sooner. It may then air twice or not at all.
