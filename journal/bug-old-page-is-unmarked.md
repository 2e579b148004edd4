# A saved page was read as its old self, with no mark

**Found by.** [A reading of the code](pages-keep-both.md).

**How it showed.** One of a save's two disks was lost, and the other was away.

**Cause.** One silent router was taken to be harmless.

**Fix.** Routers say how long they have run, and when they last copied each other. A reading is marked if any has started since the silent one was last copied. So a restart beside a dead router marks readings until that one returns or leaves the show.

**Test.** `PagesOfAnOperator.AreMarkedAsPerhapsOldIfOne*`.
