# Every command was `unknown` on a rigging day

**Found by** an earlier round, which left it as a known issue.

**How it showed.** No venue was up, and two routers of another hub were off.

**Cause.** Those routers might have been given the production.

**Fix.** An order needs a desk, so every desk's grant gives [the lease](answer-lease.md). With a desk off as well, the day looks just like a hub that has been replaced, and the answer stays `unknown`. So it does while all logs are nearly full.

**Test.** `OldDisks.AHubAcknowledgesWithoutItsVenueAndTheOtherHubsRoutersWhileItHearsEveryDesk`.

**Cost.** That of [the lease](answer-lease.md#what-it-cost).
