# A spare with a rehearsal's store kept a production dark

**Found by** the storage test. A spare router still had the store of a later rehearsal. After a power cut, three sound disks waited for an order.

**Cause.** [One router's word](bug-moving-back-wakes-a-schedule.md) that the production had started there later was taken for a move.

**Fix.** It takes two, as it does among a production's own disks. A production that has really run elsewhere is on three. A router with a blank disk still believes one.

The origin would not tell them apart: three new machines that begin afresh draw a new one, just as a rehearsal does.

**Test.** `EarlierRouters.OneDiskFromARehearsal*`.

**Cost.** A move back goes unnoticed if only one of the three last routers is running. Two spares with the stores of one later rehearsal look just like a move, and need an order.
