# An older copy of a store took its place in silence

**Found by** the check of the store fixes. After a crash, `stores` named a copy that differed, so the routers stayed on their old stores. They acknowledged takes there.
The next orderly restart moved them to the copy, and those takes were gone with no alarm.

**Cause.** Any store that was not empty counted as a good copy. The crash only made that likely: a copy from yesterday did the same after an orderly stop.

**Fix.** A router that comes to a new store compares it with those that its machine has left. If one has a later generation or more commands, the production
counts as moved, so a cold start waits for an order. The old stores are untouched, and can be copied again.

Taking the copy at the crash was not built. It may be the one that lacks takes.

**Test.** `Moves.ACopyIsNoLongerGood*`.

**Cost.** A machine does not note which router had which store. So with all three on one machine, a last command that reached only one disk asks for a needless order.
