# A cue fires twice at a slow camera's slip

**Found by** the clients' test. One twin gateway heard a free camera's data 60 ms late, and its pictures on time. At each of 8 slow cameras, the last cue before a slip aired in two frames. d6471da has it too.

**Cause.** `PictureClock` counted from the last picture. At the late twin that was already past the slip, so the cue got the slip too.

**Tried.** In `9bb7c407` it kept the cadence that numbered the picture, slip and all, and no cue of the eight aired twice. But a twin's copy of that is renewed only by a picture.
A later test stopped the pictures within 0.1 s of a slip's announcement or call-off. About 15% of cues then aired twice and 15% were lost, to the end of the run, in five runs of five. Before, it was none of four. So it was taken out.

**Test.** `PictureClock.KnownBugDataSlipsWithItsPicture*` is expected to fail.

**Not built.** Remembering the last few pictures. A twin that has a cue before its picture would still differ from one that has it after.
