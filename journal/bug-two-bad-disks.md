# Two disks that were damaged or rolled back started with no word

**Found by** reading the store's journal, and shown by the storage test. Three damaged stores began a new schedule. Two backups beside a disk that had been down aired an old camera.

**Cause.** Only an empty disk counted as lost, and a damaged one became empty.

**Fix.** A cold start needs two sound disks, or an order.
- A damaged store is marked as lost for each production, through any number of restarts, until its router has joined and saved.
- No tick is committed until all three have saved the generation. So beside a generation that has run, a disk of an earlier one has been rolled back.
  Each router now saves once when its generation first commits, so that a quiet show says so too.

Comparing the roster as it was loaded would have forgotten this at the second restart, since a starting router saves a new one.

**Tests.** `MemberTest.DisksThatMakeNoSenseWaitForAnOrderThroughRestarts`, `MemberTest.TwoDisksFromBeforeAQuietGenerationWaitForAnOrder`, `StoreTest.ADamagedFileCountsAsLost*`.

**Cost.** One snapshot more at each cold start.

**No fix** for two disks that go back within one generation. Let a take be saved on A and B while C is down, and put A and B back to just before it. Those are the very three disks
that a power cut before the take would have left, and that must start by itself. `MemberTest.KnownBugTwoDisksRolledBack*` is expected to fail.
