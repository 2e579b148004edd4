# An SRT camera sent several times its `mbps`

**Found by** the check of the code against its outside sources. After a slate, 7.5 Mbit/s became 47 for a second.

**Cause.** `-b:v` is a mean since the start.

**Fix.** `-maxrate`, with a buffer of three frames. The same second had 7.5.

**Test.** `srt_camera_airs_what_it_was_sent --slate`.

**Cost.** The first busy pictures are coarser. A picture too busy for JPEG's coarsest setting still passes its rate.
