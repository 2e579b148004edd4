# A retry on a new socket undid a newer lock

**Found by** the check of clients' records. [Two readings had been tried](bug-mends-of-held-up-commands.md).

**Cause.** What follows an undated command on its socket counts as newer. A retry whose first try was lost with its connection is not.

**Fix.** A numbered command that was pressed before its socket was opened counts as a retry. Age alone would also catch what a client queued while it had no connection.
So it does not count while the socket awaits an answer, nor if its sender's numbers can tell the order.

**Tests.** `OlderThanItsConnection.*`, and "older than its socket" in `tests/node/api.test.js`.

**Cost.** A client that empties a queue one answer at a time, and dates only some commands, has the very bytes and times of this retry. Its dated command is now refused.
That errs toward a refusal, which such a client reads before it sends the next.

**Left.** A retry on a socket that is older than its press, or behind an unanswered command, is still the same as a later command that was held up.
