# A hub that a forced file removed went on acknowledging

**Found by** the test of the operator's tools.

**How it showed.** Its desk acknowledged takes that never aired.

**Cause.** The others shut it out before it had fetched the version.

**Fix.** [Its routers ask whether they have been removed](bug-node-that-missed-a-version.md), each second once they have lost a peer, and stop.

**Test.** `removed_hub_goes_on_acknowledging`, and `deploying removed_nodes_stop`, which is no race.

**Cost.** For a second or two they still acknowledge, as any hub does that is forced off while it runs.
