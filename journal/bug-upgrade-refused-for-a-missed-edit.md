# The upgrade was refused on the right file, if a router had missed the last edit

**Found by** the test of upgrades. On 3.0.0 one router was down while a reload swapped an output. At the upgrade it exited with 2, and asked for "the file that the routers last ran", which it had. The show stayed off air.

**Cause.** The guard went by that one machine's last good file, however old. One machine cannot tell a missed edit from an edit that was made for the upgrade.

**Fix.** Such a router starts, and objects to the founding instead. The founding overrules it if both other routers know their last file, and find nothing taken from it.
A file that lacks a whole production still stops the router, since the migration would leave that schedule behind. The message now gives the remedy.
The guard also took a store or copy that could not be read for one with nothing to lose. It now tries again, and then stops.

**Tests.** `OldFolder.LeavesItToTheFounding*`, `FoundingAtAnUpgrade.*`.

**Cost.** A refusal takes 2 s longer, and comes after that router's store has been migrated.
