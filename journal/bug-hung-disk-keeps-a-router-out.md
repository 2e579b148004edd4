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

## Why a new store must wait

Let C's disk take no write, and let B' start in place of B. Suppose that B' joins, and that a take is answered on the disks of A and B'. B' is then cut off, A's disk is lost, C restarts, and B wakes.
Neither C's disk nor B's has changed since before B' began, and A has none. So those three hold just what they would if B' had never run, and only A's disk had been lost.
There they must start without an order, since one disk is promised to cost nothing. So here they start too, without the take. No rule can tell the two apart, and so B' must not count towards an answer
until C has saved that it exists.

That leaves a B' which votes and airs, but whose disk does not count. Every take would still be `unknown`, as it is now, and only B's pictures would be gained. The argument does not rule that out.
It was not built: it needs a second kind of member in the step that keeps a replaced process out, with its own proof and mutants.
