# A log on a hung disk stopped pictures

**Found by** the test of the operator's tools.

**How it showed.** Under `framelock up > log`, the log's disk was frozen. A reload removed a locked production, and another production's pictures stopped until the disk returned.
A gateway with such a log took one reload and no more, so a take of a camera that the next one added froze its output.

**Cause.** Whichever thread logged a line wrote it, under one lock for the whole process. Control threads log, and so does the store while it holds its mutex.

**Fix.** `QueuedLog`: in `up` and the nodes, a thread of its own writes the log, from a queue of 4 MiB. Lines that find it full are dropped, and a later line counts them.
An exit waits 2 s at most for the queue. spdlog's own queue would not do, since its end waits for its thread.

**Tests.** `LiveUp.ReloadsAndStopsWhileItsLogTakesNothing`, `QueuedLog.*`.

**Cost.** One thread. A process that is killed loses the lines that are still queued.

**Not queued.** The last words of a process that cannot run or has broken an invariant, the addresses that `up` prints once as it starts, and the two lines of `framelock hand-off` as it calls again.
Each of those still waits for a log that takes nothing. No mend was tried. The case `last_words_wait_for_the_log` shows the first.

**A mistake on the way.** The log's thread was never joined, so only a count of references ordered its end against the freeing of its queue. Half of that count is in spdlog, where ThreadSanitizer cannot see it,
and it reported a race at each node's exit. The thread is now joined, unless it is still held up in a write.
