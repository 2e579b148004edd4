# Incidents were lost with a node that was cut off, or with the keepers' role

**Found by** the test of the operator's tools, and in the known issues.

- A node that could reach no keeper held its reports in memory, and lost them when it was stopped.
- After a reload made other routers the timekeepers, an incident from before the last start was gone, and the list said that it was complete.

**Cause.** Only a keeper saved reports, and only a keeper passed on those of other nodes. A router that lost the role kept the only copies to itself, and
after its next start did not even read them.

**Fix.** Every node saves its own reports, and reads them when it starts. A router saves, reads and passes on all that it has, keeper or not. Only
keepers are sent any, so other routers have no more than their own and those of their time as a keeper. The file's format is unchanged.

**Tests.** `ARouterThatIsNoLongerAKeeperHandsOnAllThatItKept` in `tests/incident/facts_test.cpp`, and "what nodes saw while no keeper could hear them" in
`tests/node/incidents.test.js`.

**Cost.** Gateways, receivers and desks have one more thread and a small file, written when an alarm changes and every 5 s while one stands. They raise
`incidents_unsaved` if they cannot write it. A report of the last second before a stop may still be lost.
