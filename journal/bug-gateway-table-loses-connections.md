# A gateway's table lost the venue's NMOS connections

**Found by** the test of clients and connectors.

**How it showed.** The same machine, on the same store, went back to the show file's addresses with no alarm.

**Cause.** The file of connections is named for the node, and `v/g1` is another node than `v`.

**Fix.** A gateway that has no file takes that of a node which has left the show, if it has connections for its cameras and was saved since this gateway last started. The file is renamed, so a rollback takes it back. It is copied if the other node still runs.

**Tests.** The cases `gateway_table_loses_the_venues_connections` and `venue_loses_its_gateways_connections`.

**Not built.** To name the file for the venue fails for twins that share a store. To take any such file would, at an upgrade, revive connections that were lost long ago.

**Cost.** A look through `.nmos/` at a start. If the disk fails just then, that is logged and not tried again.
