# A replaced hub acknowledged for 10 s more

**Found by** an earlier round, which left it as a known issue.

**How it showed.** It lost its last venue while `apply --force` was waiting.

**Cause.** The order's 10 s and the hub's 10 s began at different times.

**Fix.** The order waits for [the grants themselves](answer-lease.md) to run out.

**Test.** `OldDisks.AHubThatLosesItsVenueToAnOrderAcknowledgesNothingOnceTheEraHasBegun`.

**Cost.** That of [the lease](answer-lease.md#what-it-cost).
