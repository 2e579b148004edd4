# A route that grew for good left a production on two routers

**Found by** reading [slow-router](slow-router.md), which accepted it. A hop that grew by over 15 ms was never waited for again, until the show file was changed.

**Cause.** A hop's usual delay was the least that had ever been measured.

**Fix.** It is the least on the hop's present route, and a hop between hubs that has been longer for 30 s has a new route. No route is adopted that would need a lead of over 500 ms, since takes would then be refused.
That limit also mends a hub that is far too slow from the start, which used to be waited for up to a lead of 1 s.

**Tests.** `Budget.ARouteThatHasGrownForGoodIsWaitedForAgain` and `HopBudget.AHubThatIsFarTooSlowFromTheStartIsNotWaitedFor`.

**Cost.** After those 30 s, cuts are slower by up to three times the growth. A hub that needs more than the limit still counts as failed, under `router_slow`.
