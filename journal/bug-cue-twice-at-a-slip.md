# A cue fired twice at a slow camera's slip

**Found by** the clients' test. One twin gateway heard a free camera's data 60 ms late, and its pictures on time. At each of 8 slow cameras, the last cue before a slip aired in two frames. d6471da has it too.

**Cause.** `PictureClock` counted from the last picture. At the late twin that was already past the slip, so the cue got the slip too.

**Fix.** It keeps the cadence that numbered the picture, slip and all. A cue's number no longer depends on which picture came last.

**Test.** `PictureClock.DataSlipsWithItsPictureWhicheverPictureCameLast`. **Cost.** One more lock for each picture of a camera with data.

**Not built.** Remembering the last few pictures. A twin that has a cue before its picture would still differ from one that has it after.
