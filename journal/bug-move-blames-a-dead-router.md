# A plain move raised an alarm about a dead router

**Found by** the test of known bugs. The first newcomer raised `seats_differ` for a moment: "a spare has taken a dead router's seat".

**Cause.** The alarm took "no move is waiting" for "a spare has a seat". A router that had just joined had yet to review the move.

**Fix.** The alarm works out from the seats whether routers are still to come.

**Test.** `OldDisks.APlainMoveRaisesNoAlarm*`.

**Cost.** None.
