# A busy desk did not name the commands that were lost

**Found by** the test of hubs.

**How it showed.** Acknowledged commands were lost as two hubs met. If the desk answered anything in the next 2 s, it raised no `schedule_forked`.

**Cause.** The new era's first answer replaced the desk's note, so the routers' correction matched nothing. New commands also pushed the old ones out of its last 32.

**Fix.** The desk keeps the replaced note and its commands for 30 s, and tells routers of both notes. They judge each.

**Test.** `OldDisks.ABusyDeskNamesTheCommandsThatAnOrderHasLost`. The case that first showed it can no longer be set up, since its order is now refused.

**Cost.** One more field in a desk's testimony.
