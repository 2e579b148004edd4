# A patience of over 30 s was not kept

**Found by** the test of control. A booking with `patience_ms` 60000 was held up for 35 s. It was never booked, and got `unknown`, with all routers running.

**Cause.** The machine forgot answers 30 s after the press. It cannot then tell a first try from a retry, so it obeyed neither.

**Fix.** Answers are kept for 65 s. A number may still be used again after 30 s, as the manual allowed, and doing so no longer makes the machine forget other senders' answers.

Keeping only the answers of patient commands would be wrong. The manual tells a client to retry a booking with a longer patience than its first try had.

**Test.** `Expiry.TheLongestPatienceIsKept*`.

**Cost.** A show that is not at the limit of 6,000 answers keeps about twice as many. That limit stays: in a burst of more than 6,000 commands with one date, the last can still get `unknown`.
