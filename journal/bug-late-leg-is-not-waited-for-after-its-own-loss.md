# A late leg was not waited for just after a loss of its own

**Found by** the test of clients and connectors.

**How it showed.** Two legs were 45 ms apart, and no packet was lost on both. Each pair of bursts cost two repeats, if the late leg's was two frames before the early leg's.

**Cause.** `LegAligner` judged how far behind a leg was by its last packet. After a loss that packet is old, so the leg seemed too late to wait for.

**Fix.** The time for which the leg has been silent, up to 500 ms, is taken off.

**Test.** `TwoLegs.TheLateOneMendsJustAfterALossOfItsOwn`, and the case `both_legs_lose_bursts`.

**Cost.** For half a second after a leg fails, the packets behind a hole in the other wait 50 ms in vain.
