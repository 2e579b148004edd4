# A replaced hub that took a cascade never stopped acknowledging

**Found by** the test of hubs.

**How it showed.** The hub lost every venue and was forced off. It acknowledged for as long as the break lasted, with no alarm, and all of that was lost.

**Cause.** A cascade is a venue whose gateways are receivers, and those stood in the hub itself. So it always heard a gateway.

**Fix.** Receivers have no vote in [the lease](answer-lease.md). A cascade counts as the venues of the production that makes it.

**Test.** `Electorate.CountsACascadeAsTheVenuesBehindIt`.

**Cost.** That of [the lease](answer-lease.md#what-it-cost).
