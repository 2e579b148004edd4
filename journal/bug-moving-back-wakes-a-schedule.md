# A production that moved back woke its old schedule

**Found by** the test of the stores. One hub was off while the production ran in another. When the file moved it back, the first hub's old cameras and bookings aired, with no order.

**Cause.** Only a router with a blank disk asked the show's other routers about a move.

**Fix.** Every router asks until it has joined. The answer says when that schedule last started. If that is after its own, the production counts as moved, and the start waits for an order.
The time of the last save would not do: routers save at different ticks, so one that had left alone could seem later than the two that stayed.

**Tests.** `EarlierRouters.TellThreeThatWereOff*`, and `EarlierRouters.HoldUpNoRestart*` for what must not change.

**Cost.** A router that restarts sends each other router of the show 20 small messages a second for each production, until it joins or for 10 s.

**Left.** Nothing waits for the answer, so old routers that are off, cut off or still starting say nothing. On real processes the case came out right in two runs of three. The third shared three cores with several other shows, and was not traced.
