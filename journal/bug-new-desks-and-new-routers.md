# New routers and new desks passed a moved production's log for whole

**Found by** the test of [an earlier mend](bug-new-routers-vouch-for-a-log.md).

**How it showed.** A production moved to new machines while its old routers were off, and the desks had new stores too. The export had none of the earlier cuts, and status 200.

**Cause.** No running node had heard of the old line-up, and that was taken to mean that there had been none.

**Fix.** When a production begins from nothing, at routers that neither saw it added nor know an earlier line-up, they note a line-up of unknown routers. They ask the show's other routers until
no three are left unheard, and then mark it as handed on. Until then a search is in doubt while three of those are silent. It is saved and passed on like any line-up, so
spares that have run once may stay off, through restarts and new disks. A show of under six routers never has one.

**Tests.** `MoveToNewMachines.TheLogIsMissedThoughTheDesksAreNewToo` and `AsRunDoubts.SpareRoutersThatAreOff*`.

**Cost.** A new show that lists three routers which have never run looks just the same. Searches that reach its first day get 503 until they run or leave the file. `partial=1` gives every cut.

**What cannot be mended.** If the old routers have left the file too, every running node has just what it would have in a new show: `MoveToNewMachines.KnownBugTheLog*`.

**Left.** Routers whose stores are from before the production take it for one that has just been added. To doubt that would fail the exports of each production that is added while spares are off.
