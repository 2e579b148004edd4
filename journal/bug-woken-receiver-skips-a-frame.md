# A woken receiver skipped a frame that it was in time for

**Found by** the match test, where it cost 12 frames at once. A stop that covered one playout, and ended under 9 ms after a later one, lost that frame too. That is 45% of longer stops.

**Cause.** After a miss, `ReceiverWorker::hand_on` jumped to the first frame that was still ahead, and not to the first that it might still send.

**Fix.** It jumps by the same tolerance by which it judges a miss. A feed that is only starting still begins with a frame that is ahead. It costs nothing.

**Test.** `Nodes.AReceiverThatWakesInTimeForAFrame*`.
