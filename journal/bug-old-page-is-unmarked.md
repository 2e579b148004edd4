# A saved page was read as its old self, with no mark

**Found by.** [A reading of the code](pages-keep-both.md).

**How it showed.** One of a save's two disks was lost, and the other was away.

**Cause.** One silent router was taken to be harmless.

**A fix that was undone.** Routers said how long they had run, and when they last copied each other. A reading was marked if any had started since the silent one was last copied.
So any restart beside a dead router marked every reading, and `PagesOfAnOperator.AreMarkedAsPerhapsOldByAHub*` failed.

**Left to try.** Go by the age of each router's disk, and not of its process.

**Test.** `PagesOfAnOperator.KnownBug*`, which is expected to fail.
