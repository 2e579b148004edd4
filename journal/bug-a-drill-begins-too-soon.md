# A drill judged a frame from before a replica's first

**Found by** `busy-hosts`, which failed check 4 in four runs of six on a quiet machine. One replica's copy of the first judged frame never came, and no frame was repeated.

**Cause.** A live drill began as soon as every replica's first picture had reached its receivers. But a copy comes two or three frames ahead of its playout, and judging begins with the frame that is played next.
In nine starts of ten, the first judged frame was at most two after some replica's first. So a replica that joins a frame later than the other owes a frame from before it began.
This drill is quiet for only 58 frames, so one is over the 1% that is allowed. The simulator already waits for this reason.

**Fix.** The drill begins once each replica's first picture has been played. That is about 60 ms later. No check has changed.

**Test.** `Monitor.WaitsUntilEachReplicasFirstPictureHasBeenHandedOn`.

**Not shown.** The failure did not recur in 24 starts on a second machine, so no failing record was read. The cause rests on those margins.

**It was not the whole cause.** With this change the same miss came again, at -0.15 s, in a whole run on a quiet machine. It is still open.
