# A replaced hub called a short log whole

**Found by** the test of hubs, and the test under load.

**How it showed.** A search at its desk was answered 200, with none of the new hub's cuts.

**Cause.** A search doubted only eras that some router had heard of.

**Fix.** A router that lacks [the lease](answer-lease.md) tells the desk when it last had it. A search is whole only up to then.

**Test.** `OldDisks.AHubThatWasForcedOffRefusesNoRetryAndCallsNoLogWhole`, and `ForcedMoveStorms`.

**Cost.** That time is not saved. So routers that have restarted without the lease doubt every search, until they win it.
