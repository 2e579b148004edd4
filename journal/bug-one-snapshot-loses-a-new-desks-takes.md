# A start on two did not ask a desk that had been added since its disks

**Found by** the test of stores and starts.

**How it showed.** One router was down, and another's disk was put back, both to before a second desk was added. The two started, and that desk's take, booking and lock were gone.

**Cause.** Routers asked the desks of the version that they ran, and took that list for whole. Whether they fetched the later version first was a race. If only gateways and receivers had it, they never did.

**Fix.** The desks' word is not whole while a desk holds a later version, or all the production's receivers, or all its gateways in reach. This is step 17 of [the argument](../docs/internals/schedule-safety.md).
A desk that a version adds is waited for from then, and not from the router's start. That also mends a start of three routers on such disks.

**Tests.** `DisksFromBeforeADesk.*`, which all failed before, and two mutants. They replace the case on real processes, which was a race: it came out right four times in four even before the fix.

**Cost.** Two routers that cannot get or read the later version need the third, or an order. Three wait up to 3 s longer if they are a version behind.
