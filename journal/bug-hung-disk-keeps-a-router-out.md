# One full, hung or slow disk kept every other router from rejoining

**Found by** reading the store's journal, and shown by the storage test and the record of clients. With one disk stuck, a restarted peer never voted, and every take was `unknown`.

**Cause.** A rejoin waited until both peers had saved the new roster. Its floor comes from their memory, so that guards against only one thing: a replaced process that wakes later,
and passes for a survivor at a cold start.

**Fix.** An incarnation names the lock on its store: the kernel's boot id, and the folder's device and inode. A process that holds the same lock as the last proves that the last has ended.
So a running peer need only have the same locks on its disk. A cold start still needs the very roster. A peer that votes also vouches that all three have saved the generation.

**Wrong idea.** Waive the save for every rejoin. Let B be replaced while C's disk hangs, and a take be saved on A and the new B. A's disk is lost, C restarts, and the old B wakes. Those three
look like an ordinary cold start with one empty disk, and the take is gone. The mutant `any-lock-is-firm` does just that, and a story catches it.

**Tests.** `MemberTest.AHungDisk*`, `Moves.OnlyARestartInPlaceHasTheSameLock`, and storms with a disk whose saves seldom end.

**Cost.** Three or four bytes for each of a report's six incarnations. Two locks share a name once in 16 million.

**Left.** A router on a new store, or on a machine that has rebooted, still waits for that disk. Nothing that it can read tells a reboot from a clone whose original still runs.
The last part of `MemberTest.AHungDisk*` is expected to fail.
