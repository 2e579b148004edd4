# A waiting hand-off dropped its first caller after an outage

**Found by** the connectors test, in [the fix for late callers](bug-hand-off.md). After a receiver's outage of 24 s, the first call got no picture.

**Cause.** ffmpeg had given up its input, but cannot end while its `fifo` muxer waits for a call. The call let it end.

**Fix.** The hand-off reads ffmpeg's progress reports, and ends once they have stopped for 12 s. The unit then starts it again.
`-xerror` was not tried, since it would also end ffmpeg at a damaged frame.

**Test.** `LiveHandOff.EndsAnFfmpegThatHasLostItsInput*`, with a script in ffmpeg's place.

**Cost.** A pipe. A call in the two seconds after ffmpeg gives up is still dropped.
