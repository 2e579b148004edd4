# Ticks that only a past life had committed stalled three routers for good

**Found by** `schedule_sim storm 1 12686`. Once all faults had stopped, two routers stayed joined and did not vote, and the third waited for a seat.

**Cause.** One router had just claimed its seat, and was to vote from tick 3, say. A stayer committed tick 3, and the others heard that, but not how ticks 1 and 2 were decided. It then left.
Only the other stayer could vote on those, so the generation was dead. But each counted voters at the furthest tick that any peer had ever reported, found two, and stayed.

**Fix.** A peer's progress counts only while it is heard, since only then can it hand those ticks on. To leave is always safe.

**Test.** `MemberTest.AllStartAgainIfAStayerLeaves*` plays that order of events, and ends in the seed's state without the fix.
