# One router's unreadable batch stopped all three

**Found by** reading the code. It was never seen, and needs a fault in the owner's memory or encoder.

**Cause.** Routers voted for a peer's batch without reading it. Once it was decided, none could apply it or pass over it, so all three stopped the production.

**Fix.** A router treats an undecided batch that it cannot decode as lost. If both peers do, the slot is given up, and the commands come from their own slots.
A router that alone cannot read a decided batch still stops, as it must.

**Test.** `UnreadableBatch.CostsItsOwnerTheSlotAndStopsNoPeer`.

**Cost.** Each peer decodes a batch once more.
