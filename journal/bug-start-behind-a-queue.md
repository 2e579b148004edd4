# A node that started behind a queue locked on a wrong time

**Found by** the clock storms, and shown again by the media test. Behind a one-way queue of 100 ms, a gateway with a true host clock locked 50 ms out, and split screens mixed instants.

**Cause.** When its wait ended, it took the slow paths for symmetric, whatever its host said.

**Fix.** If a queue on one way explains the host clock to within 2 ms, the node takes that story, and follows the other way as it would on air.

Believing any host that lies within the probes' bound was not built. On a route that is simply longer than the file says, that would believe every host that is a little wrong.

**Test.** `Clock.ANodeWithATrueHostStartsBehindAQueueThatStays`.

## What is left

With a wrong host, or delays in the file that are over 2 ms out, the node is still out by half the queue. So is one on a lopsided route. The probes are then the same as those of a symmetric route and another offset, so no rule can tell. `clock = "host"` is the cure.

The rule has a mirror, which the test of the media fixes found. Let both ways be 20 ms longer than the file says, and the host be 20 ms out. Every probe and every
reading of the host is then the same as with a true host behind a one-way queue of 40 ms. Any rule is wrong in one of the two. Taking the rule out would be wrong behind
every queue, while the mirror needs two faults that match within 2 ms, so it stays. The node now [tells of its doubt](bug-a-paused-timekeeper-moves-the-show.md).
