# A full path was called a policer

**Found by** the work on 6.0.0, and listed in its known issues. One fibre is cut, and the other path is far too thin.

**Cause.** A queue that stands becomes the usual delay after 10 to 20 s. Its loss then seems to have no queue, and the search begins. In the simulator that gave the verdict after 24 to 28 s, in 5 of 16 sizes of line and queue.

**Fix.** The search remembers that this spell of loss began beside a queue, and the alarm then says that the path is full. The limit stays, since it does end the line's loss.

**Not built:** no search after a queue. A change to a longer route with a policer looks the same, and would never be found.

**Test.** `Policers.AThinPathWithADeepQueueIsNotCalledOne`.

**Left.** The incident still ranks above the cut fibre.
