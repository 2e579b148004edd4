# The third router logged a sound that never aired

**Found by** the test of the core.

**How it showed.** A reload changed a level's `initial`, machine by machine. A cut came after both replicas had the file, and before the third router. About one export in five then named the old sound, for good.

**Cause.** Each router works out what was heard from its own file, and all three rows had the same weight. Only a replica's file has a say in what airs.

**Fix.** While another of the three runs another file, the rows of a router that is no replica of the output have the lower weight. The desk prefers a replica's row, and the router copies it.

**Test.** `AsRunLog.TheFileOfARouterThatIsNoReplica*`.

**Cost.** That hour is copied once. A router learns of a peer's file from its probes, so a cut within one probe of both replicas' reloads can still be logged wrongly by the third: `AsRunLog.KnownBugTheThirdRouter*`.

**Not chosen.** Giving all the third router's rows the lower weight needs no probes. But the logs of a busy show would never agree, so `as_run_copying` would keep returning to 1.

**Not changed.** A cut that airs while routers take up a rename may have either name, and two exports may differ in that. Both names were in use at that moment, and `output_id` is the same.
