# The test of shuffles lost its place after one missing frame

**Found by** a whole run of CI, which `LiveFeeds.shuffles` alone failed.

**How it showed.** The receiver had counted 2 frames that it lacked, and the test excuses twice that many. But every frame from the 49th after the cut compared wrong.

**Cause.** The test was wrong. A receiver that is held up leaves a frame out, and its RTP timestamps say so. ffmpeg's raw file has no timestamps, so the gap closes, and the test read the file by one offset. One frame that it meant to excuse became fifty.

A stop of the receiver for 35 ms gave the same picture: 5 frames counted, and all wrong from the 66th. What held the receiver up in CI is not known, since that run measured no stalls.

**Fix.** ffmpeg also lists its packets, and the test puts each at its timestamp. Under the same stop, 4 frames are wrong and the rest are right. The allowance is as it was, and the timestamps are now checked too.

**Cost.** None. **A wrong guess:** that routers' fetching later, which had just been changed, had shifted the sound.
