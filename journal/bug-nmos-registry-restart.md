# A connection just after a registry's restart kept a node's devices out of it

**Found by** the test of the connectors. The registry held the node alone, for good.

**Cause.** The connection changed the node's own record, which the registry took for a new node. Heartbeats then never got the 404 that tells of a restart.

**Fix.** Whenever the node's record is given, all the rest are given again. Going by the answer 201 would miss one that was lost, and asked again.

**Test.** `NmosRegistration.OutlastsARestartOfTheRegistryThatAChangeOfTheNodeHides`.

**Cost.** A request for each resource when a node's interfaces, clocks or name change.
