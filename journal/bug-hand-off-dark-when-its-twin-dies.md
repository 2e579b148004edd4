# The hand-off waited ten seconds for a dead twin's leg

**Found by** the test of the connectors. Both legs came to the hand-off, and the far end was dark for over 10 s when the twin that it read was killed.

**Cause.** The leg was chosen only at a start, and ffmpeg gives up its input after 10 s.

**Fix.** ffmpeg reports its progress ten times a second. After half a second with no report, the hand-off listens to the other leg. If that is heard, and ffmpeg is
still quiet 0.3 s later, it starts ffmpeg again. A stop of both twins therefore hangs up on nobody.

**A wrong guess.** With one signal the far end was still dark for over 5 s. ffmpeg does not leave its wait for input until a second, so it was killed, and
did not hang up. With two, the far end lacked 2 s of pictures, in one run.

**Test.** `LiveHandOff.GoesOverToTheOtherTwinsLegWhenItsOwnStops`. The script that killed a real twin now passes too.

**Not built:** merging both legs for ffmpeg, which would lose nothing, and copy every packet once more.

It left [two bugs](bug-hand-off-misjudges-a-quiet-ffmpeg.md), which stay open.
