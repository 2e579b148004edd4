# An acknowledged booking was not logged on full disks

**Found by** reading, and shown on real processes by the test of hubs.

**How it showed.** A booking was acknowledged. All three disks filled, and salvos made over 50,000 cuts. The booking aired, and the log never had it.

**Cause.** [A reserve of 10,000 rows](acks-that-can-be-kept.md) was meant for acknowledged cuts, but takes that were answered `unknown` went on filling it.

**Fix.** When the room runs out, or a router starts without any, it notes which commands have cuts in its schedule. Their rows are never dropped. Nor are those that a removed production leaves behind.
A schedule holds 6,000 cuts at most, so that is bounded, and it no longer matters how many productions share the reserve.

To drop other rows sooner was the other choice. It needs that list on disk, to be right after a restart, and the disk is full.

**Cost.** The waiting rows may pass their limit by 6,000 for each production. If the store cannot take them, its saves fail until there is room, and they wait in memory. That router is acknowledging nothing by then.

**Test.** `AsRunDoubts.AnAcknowledgedBookingIsLoggedThough*`.
