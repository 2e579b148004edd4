# With a delay over a second, a take of a fresh preview was refused

**Found by** the test of clients.

**Cause.** A preview is warm after one way plus the delay, which was more than the patience, and a take of it fetched no backlog.

**Fix.** Such a take fetches the backlog of the cameras that it expects, if it would otherwise be refused. The promise is for those cameras alone, and routers tell each other of it under
a name that includes them. So a preview that changes meanwhile gets no frame that was fetched for another.

**Tests.** `*LongDelayInHubs.*`. **Cost.** A backlog, for a take that used to be refused.

**Left.** A cold take that goes without a backlog for another reason, such as a warning or a burst, is still refused at such a delay, unless it has more `patience_ms`.
A longer default was set aside by reasoning: it would let a take that was held up land on a newer cut. `LongDelay.KnownBug*` shows it.
