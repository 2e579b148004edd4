# A hub that was forced onto new routers went on acknowledging

**Found by** an earlier round, which left it as a known issue.

**How it showed.** The other hub had one router, and the forced file added two.

**Cause.** The hub doubted itself only if two of the routers that it knew were silent.

**Fix.** [The lease](answer-lease.md) needs a desk or most gateways that the order needs too. A bid must shut out the voters that the old hub knew, whatever the file adds.

**Test.** `OldDisks.AHubThatLacksItsVenueADeskAndOneRouterAcknowledgesNothing`, and `Electorate.*`.

**Cost.** That of [the lease](answer-lease.md#what-it-cost).
