# The rehearsal's test failed now and then

**Found by** CI. `LiveRehearsal.JudgesAShowThatWasAlreadyOnAir` moves one node's record 40 ms later, and expects the judge to fail the show. Sometimes it passed it.

**Cause.** The test was wrong. Under leases most pictures leave over 100 ms early, so 40 ms makes few of them late, and a stall of the host could excuse those few.

**Fix.** The test asks for two things. With the stalls set aside, the judge must name the lateness at 40 ms. With them, it must fail a skew of the whole delay and 40 ms more.

**Wrong guess.** The first replacement had only the large skew, with no stalls. A second reader saw that a judge which forgave 100 ms would have passed it.

**Cost.** One more run of the judge.

**Not traced.** `LiveIndependent` has once begun with an output that was not on air. It did not do so again in 64 starts with injected stalls, so it now only prints more when it does.
