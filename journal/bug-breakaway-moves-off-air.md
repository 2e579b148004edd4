# A breakaway moved to another sound level at a restart

**Found by** the operator's test. Level 1 was broken away, and then taken out of the file while the show was stopped. Its sound came back on the level that was left.

**Cause.** The schedule knows a level by its place. Only a reload checked that levels kept their places.

**Fix.** Each router's disk keeps the levels of its last show file, by their settings and addresses. A router that starts with them removed or reordered, under a breakaway,
marks the production. Two marks make a cold start wait for an order, which ends the production's breakaways. Putting the levels back removes the marks.

| also thought of | why not |
| --- | --- |
| Carry each breakaway to its level's new place | A level has no name, so that would be a guess. Routers that guessed from different files would differ. |
| Refuse the file | Levels could then never be removed. |

**Tests.** `Breakaway.*`.

**Cost.** One small record in each store, and a new value of the custody. The order ends breakaways on the production's other outputs too.

**Left.** The first start after the upgrade has no record to compare with. Routers that take such a file one at a time, while the others stay on air, are not stopped.
