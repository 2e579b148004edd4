# An order went on without the one router that had the schedule

**Found by** the test of the operator's tools.

**How it showed.** `apply --force` said that only the last commands could go. The survivor stopped for 2 s, and every booking and lock was lost.

**Cause.** The catalogue began an era with whichever routers it had heard in the last second.

**Fix.** `apply` and `start` name the survivor that they saw in the order, and no era begins without its ticket.

**Test.** `forced_move_drops_a_survivor_that_hiccups`.

**Cost.** A survivor that answers and cannot save must be stopped before an order works. The command says so.
