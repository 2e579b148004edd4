# A failed process waits for its log

Known from the reviews. With a full pipe for a log, a node that could not run never exited, and `up` hung at its start.

**Cause.** The last error and `up`'s greeting were written round the queued log.

**Fix.** The last words have 2 s. The greeting has a thread of its own.

**Test.** `last_words_wait_for_the_log` and `up_waits_for_its_log`.

**Cost.** Those words are lost if the log takes nothing.
