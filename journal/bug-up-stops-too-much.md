# `framelock up` stopped nodes that had to run on

**Found by** the operator's test. A replaced router's status 2 stopped the whole show. A file that the routers refused still stopped the
gateway of its dropped venue, which was on air.

**Cause.** `up` took any status 2 before its first reload for a failed start. It stopped nodes by the file alone, before the routers had judged it.

**Fix.** A node notes its process id once it is up, and only one that never was ends the show. If a file drops sources, `up` stops and starts nodes
only when two routers of each such production have saved it as their last good one.

**Test.** `LiveUp.StopsTheGatewayOfADroppedVenueOnlyOnceTheRoutersAgree`, `LastGoodFile.TellsWhichProcessHasComeUpOnWhichText`.

**Cost.** With such a file, new and moved nodes start up to a second later. If the routers cannot save their copies, they are not started.
