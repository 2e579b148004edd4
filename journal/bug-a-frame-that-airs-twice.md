# A frame that aired twice had one row

**Found by** the storage test, after [the first mend](bug-log-after-a-wind-back.md).

**How it showed.** After an order under `schedule_ahead`, a cut on the frame of a row that was dated ahead, on the same output, was acknowledged and not logged.
Once time had passed such a row, it also seemed to say what was on air.

**Cause.** A row's place is its frame's time and its output. A wind-back uses frames again.

**Fix.** The schedule counts its wind-backs, and each puts later rows 4 ns further into their frames, as notices already were. All routers have the count, so they make the same rows.
It stands in the high bits of the count of commands, which is used only to compare progress. So no format changes.
A schedule that has been wound back reads its log a little ahead, and follows each old row with a notice of what the output carries.

**Tests.** `WoundBackLog.ACutOnTheFrame*` and `WoundBackLog.ARowThatIsDatedAhead*`.

**Cost.** One read of the log a second at each router, for a production that has ever been wound back.

**Still open.** Until time has passed them, the old rows are the last: `WoundBackLog.KnownBug*`. These were thought through, and not built.

| option | why not |
| --- | --- |
| Leave out rows of the future | Acknowledged cuts would be missing in silence. |
| Give them first, at the desk | Which rows are of the future changes between two pages, so one could be passed over. |
| Date them anew | Their true times are not known, and a router that missed it would copy them back. |
| Order by wind-backs, and then by time | Productions have different counts, and one search merges them by time. |
