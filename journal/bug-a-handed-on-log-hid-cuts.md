# A log that counted as handed on hid cuts

**Found by** the storage test, in [an earlier fix](bug-new-routers-vouch-for-a-log.md).

**How it showed.** An export passed for whole, and lacked three cuts:

1. after a production had moved, moved back and moved again in one day, the last two times with the other routers off;
2. after a hub was renamed, while the log was rightly in doubt for routers that had died earlier.

**Cause.** In 1, desks noted only the day on which they saw a line-up on air, so the morning's handing on outranked the afternoon's stay.
In 2, a store under a new name stood for every line-up that it had heard of.

**Fix.** A desk notes the time whenever it sees a line-up come on air, and a handing on has the time of the copy. The later one counts.
A store stands only for the line-ups of its former name. It takes the new name only once it has saved that.

**Tests.** `MoveToNewMachines.AStayAfterTheLogWasHandedOnIsMissedToo` and `MoveToNewMachines.StoresUnderNewNames*`.

**Cost.** A desk writes its list each time that a production comes on air. The formats are the same.

**A wrong guess.** At first a renamed store stood for the whole of its last day. That would have brought 1 back for a hub that gets its old name again.
