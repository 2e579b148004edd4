# A router answered from part of the log as if it were all

**Found by** the tests of storage, of the operator's tools and of the clients' record, and in part known before.

**How it showed.** An export had status 0 and lacked acknowledged cuts:

- after a power cut, while one router was away;
- when a new disk answered, and two slow ones did not within a second;
- from a router that had been down, with the other two off;
- for a production that had left the show or moved, with its routers off;
- when all three routers had dropped cuts for want of room.

The other way round, one slow router failed an export that two sound ones could give.

**Cause.** A reply said nothing of what it might lack. The desk counted routers: one was enough, and none might break off.

**Fix.** Each reply claims, for each production, how far the router has followed the schedule, and whether it has copied all that is
earlier. A start, a gap or a lost day withdraws the claim. The desk judges by the claims, waits up to 8 s for a router that it needs,
and drops any other after 1 s. Routers also keep and pass on which three held each past production.

None of these other options was built.

| option | why not |
| --- | --- |
| Save the claim, so that it outlasts a restart | The days and the claim are separate files. One can be restored or deleted without the other. |
| Take any two routers for whole | One may have been down, and the other may have a new disk. It is used only for past productions, so that one of their routers may stay off. |
| Doubt any search of everything while three routers are silent | Spare routers that are off, or a lost hub, would fail every export. |

A router that is left alone cannot tell two dead peers from a partition. So it vouches only as far as it followed, and a search
up to the present is doubted after 2 s.

**Tests.** `AsRunDoubts.` and `PastProduction.`.

**Cost.** More answers are 503 or partial. After a power cut that lasts until all three routers are back. If one of them dies again before
the other two have compared logs with it, it lasts until that router returns.

**Since then.** [Dropped cuts are remembered through a power cut](bug-a-power-cut-hides-a-gap.md).
