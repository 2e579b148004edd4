# A full disk failed any save of over 1 MiB

**Found by** the test of [an earlier mend](bug-busy-show-outgrows-the-log.md).

**How it showed.** The save was tried for ever, so after a power cut the production stayed dark. A router saves all its waiting cuts at once as it starts, and a full disk is when they wait.

**Cause.** The file took its room ahead, in steps of 8 MiB, but every save goes through the write-ahead log, which had only 1 MiB.

**Fix.** After each commit the log takes room for every page that the file has room for, and it gives none back. Usual saves still go round its first MiB.

**Test.** `FullDisk.AnySnapshotThatFitsTheFileIsSaved`. It replaces a test that limited files to 1 MiB, within which no mend could write more. The limit is now the room that the log had taken, which was 1 MiB before the mend.
On real processes, with three full disks and 48,000 cuts waiting, the first power cut left all three under `store_failing`. With the mend, five in a row each came back with no such alarm.

**Cost.** A store takes 16 MiB, and not 9. `StoreTest.DoesNotGrow` allows for that.

**Limits.** An orderly stop deletes the log, and something else may take its room before the next start. To keep it was not built: it would be replayed over a file that had been restored from a backup.

## The reserve took a low disk's last room

**Found by** the test of the core. A router that started with 5 MiB free was left with none, and could not save a new token.

**Cause.** A reserve that could not be whole kept all that it got.

**Fix.** It takes only what leaves 1 MiB free, and the rest at a later commit, once there is room. To give up a partial reserve would lose its protection too.

**Test.** `LowDisk.*`, which is skipped where it may not mount a disk. On real processes, routers that start with 5 MiB free now save the token.

**Cost.** While the reserve is short, each commit asks how much is free. Routers that share one low disk and commit at the same instant can still take its last room.

**Left.** The next test restarted three routers on one disk with 5 to 12 MiB free. The first two reserves left the third no room for its log, and the show did not go live, in three runs of three.
That was so before this fix too, but `d6471da`, which has no reserve, started. No mend has been tried. The case `routers_that_share_a_low_disk_do_not_start` shows it.
