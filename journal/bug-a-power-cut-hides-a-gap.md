# A power cut hid the cuts that full disks had dropped

**Found by** reading [an earlier mend](bug-a-partial-log-passes-for-whole.md).

**How it showed.** All three routers had dropped cuts for want of room, and searches were rightly in doubt. After a power cut the same search passed for whole.

**Cause.** The gap was kept only in memory.

**Fix.** It is saved in the file of the schedules, in the turn that makes it. So are the times of rows that are held in memory with no room to park them.
It ends when the router has copied from a whole log that has that time, or when its day expires. Desks now heed it for a production that has left the show too.

**A trap.** A router that starts takes on the gap of a peer that it copies from. Once gaps last, one full disk and a power cut would give all three the gap for good.
So a router does not take on a gap that its own seal covers.

**Tests.** `PastProduction.IsMissedWhereAll*`, `AsRunDoubts.CutsThatAllThreeHadNoRoomForAreMissed*`, and `AsRunDoubts.CutsThatOneRouterHadNoRoomFor*` for the trap.

**Cost.** A small save for each turn that drops a cut. While a gap stands its router's seal does not move, so after a stop exports need all three routers.

**Still open.** A gap is not handed on with the log when a production moves: `MoveToNewMachines.KnownBugAGap*`.
