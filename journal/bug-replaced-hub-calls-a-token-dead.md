# A replaced hub said that a live token was dead

**Found by** the test under load.

**How it showed.** `token withdraw` at its desk said "dead at every desk", and the token went on cutting in the new hub.

**Cause.** Two routers of each production had the withdrawal, but they were the replaced ones.

**Fix.** A router that lacks [a lease](answer-lease.md) says so, and does not count. The command then says "Withdrawn here, but".

**Test.** `OldDisks.AHubThatWasForcedOffCallsNoTokenDeadEverywhere`.

**Cost.** That of [the lease](answer-lease.md#what-it-cost).
