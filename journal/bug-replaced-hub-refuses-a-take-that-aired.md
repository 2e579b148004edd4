# A replaced hub refused a take that had aired

**Found by** the test of hubs, and the test under load.

**How it showed.** The new hub acknowledged a take. Its retry at the old hub got `refused`, as too late.

**Cause.** Routers in doubt withheld only `ack`.

**Fix.** Without [the lease](answer-lease.md) they withhold every answer. A full log still withholds only acknowledgements.

**Test.** `OldDisks.AHubThatWasForcedOffRefusesNoRetryAndCallsNoLogWhole`.

**Cost.** That of [the lease](answer-lease.md#what-it-cost).
