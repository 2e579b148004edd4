# A night with the show off was told as a power cut

**Found by** the test of the log's fixes. Nodes that were killed half a second into a start made an incident that hit air, dated from the orderly stop before.

**Cause.** An orderly stop leaves its last `pulse`, and a router wrote no new one until its clock had locked.

**Fix.** A router that starts after an orderly stop voids the pulse at once.

**Test.** "a router forgets the pulse of an orderly stop" in `tests/node/incidents.test.js`.

**Cost.** One synced write at each start.
