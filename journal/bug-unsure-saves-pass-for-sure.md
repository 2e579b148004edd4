# An unsynced bundle, an old page and a picked sound

**Found by** reading.

**How it showed.** `framelock secrets` succeeded on bundles that a failed run had left. A page read as its old self, unmarked, with one of its disks lost and the other away. A search missed a sound that a shuffle picked from.

**Cause.** A file that was there counted as saved. A new disk counted as a witness. A search compared only whole names.

**Fix.** The command and the founding sync their folders whether or not they wrote. A router says that its disk is new until it has copied from every other, and one such counts as unheard. A search reads the picks.

**Test.** `unsynced_bundle_passes_for_saved`, `PagesOfAnOperator.AreMarkedAsPerhapsOldIfOne*`, `AsRunFolderTest.ASoundIsFound*`.

**Cost.** After a disk is replaced, pages are marked for as long as another router is away.
