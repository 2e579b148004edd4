# Two desks fought over the lamp of a camera on air

**Found by** the test of the connectors, and by the check of clients' records. Two desks worked one set of lamps, and one lost a production's routers. When that production cut,
the new camera's lamp was dark for 5 s in 8.

**Cause.** [The last mend](bug-tally-in-doubt.md) stopped a desk from repeating the red lamps of a production that it had lost. It still repeated "off" for every other camera.

**Fix.** If another desk has the same lamps, a desk that has lost a production sends only red for the cameras which that production could take. A lone desk has nobody to fight, and is as before.

**Test.** `panel-truth.test.js`, "a desk that shares its lamps".

**Cost.** It [left green lamps dark](bug-shared-green-lamps-stay-dark.md). Sending green once was set aside: it could show a camera on air as green for a second.
