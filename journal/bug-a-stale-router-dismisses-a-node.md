# A router that was one version behind stopped a node that had been added again

**Found by** the test of the fixes to removals. It was a regression.

**How it showed.** A desk was removed, its hub was switched off, and the desk was added again. At the boot it ended with status 2, in 20 of 36 starts.

**Cause.** Nodes had begun to ask at once whether they were removed, and the router beside the desk answered from the version on its disk.

**Fix.** A router says so only while it hears two of the catalogue's routers, and none of those has a later version.

**Test.** `stale_router_stops_a_node_that_was_added_again`.

**Cost.** While the catalogue has lost two routers, no removed node is told.
