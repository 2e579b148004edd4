# A move ended before its log was copied

**Found by.** The tests under load, and those of seats.

**How it showed.** Two old routers restarted in turn during a move. `seat` then named only new routers, which lacked acknowledged cuts.

**Cause.** `Usher::review` gave a seat away with no look at the log once its router had been silent for a second. Its comment said that this takes nothing away, which is true only of a router that never returns.

**Fix.** The stayers always ask whether they have the log. They pass over one silent keeper if they have no gap, or once it has missed five visits.

**Test.** `LogInAMove.IsWaitedForThoughTheOldRoutersRestartInTurn`.

**Cost.** If an old router dies during the copy and there is no spare, the production runs on two until the copy ends.
