# NMOS could give two receivers one address

**Found by** reading the manual against the promises, and shown by the test of the connectors. A device got two streams at one address.

**Cause.** A receiver knew the others' addresses only from the show file.

**Fix.** Before it answers a change, a receiver asks the others of its hub what they send or are scheduled to. Asking in the background was not built:
it would refuse an address that another had just left, and miss one that it had just taken.

**Left at the time**, and [mended since](nmos-one-owner.md). One that does not answer counts as sending nothing. It cannot be told from a dead one, whose address a control system must be able to give
to a spare. Two that are asked at one moment may both agree. Other hubs are not asked, since their control networks are mostly apart.

**Tried.** In `25ab5d7b` each receiver also asked the others twice a second, and the earlier of two connections was switched off. The test of the connectors then showed a twin
that woke with old news getting a sound neighbour switched off for good, 4 times of 10, and a booking that fell due going dark. A dark output is worse than two streams, so it was taken out.

**Test.** `NmosSender.CannotTakeAnAddressThatAnotherReceiverHas*`, and `LiveNmosNeighbours.*` on real processes.

**Cost.** A request to each other receiver for each change. One that is silent holds up a change by half a second, once in five seconds.
