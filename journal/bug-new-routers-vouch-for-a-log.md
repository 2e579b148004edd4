# New routers vouched for a log that they never had

**Found by** the test of the as-run log's fixes.

**How it showed.** A production moved to three new machines, while the old ones were off or had left the show file.
The export had status 200 and none of the earlier cuts. `as_run_copying` was 0, which is the sign to drop the old routers.

**Cause.** Only routers knew which three had held a production, and the new ones had heard from none that did. Routers that had left the
show file were never missed.

**Fix.** A desk saves each line-up that it sees on air, in `as-run-routers` in its store. It tells the routers with each search, and tells a moved
production's routers every 5 s. Until they have copied from two of the old ones, those are missed whether they are off or gone, and
`as_run_copying` is 1 while there are two to wait for. An old router that stays in the line-up no longer answers for the other two, since its claims are of the new one.

A store that turns up under a new name, or from an earlier release, stands for the routers that have gone. Otherwise renaming a hub would put a whole log in doubt.

Doubting every search while any three routers are silent was the other option. Spare machines that are off would then fail every export. It was not built.

**Tests.** `MoveToNewMachines.`.

**Cost.** If two old routers go for good before the copy, searches that reach their days are 503 until those expire. `partial=1` gives the rest.

**What cannot be mended.** If the desks' stores are new too, no running node has ever heard of the old routers, and the show cannot be told from a new one.
While they are still in the show file, [both are doubted](bug-new-desks-and-new-routers.md).

**Left as it was.** A production that leaves the show file together with its routers is not missed. Otherwise removing a hub would fail every export of the whole show for 30 days.
