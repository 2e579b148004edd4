# A machine that was restored with its memory lost takes

**Found by** reading, and shown on real processes by the test of hubs. 5.0.0 waited for an order here.

**How it showed.** One router was out. A snapshot was made of a second's disk and memory. It and the third acknowledged a take, a booking and a lock, and the third and the desk died. The snapshot was put back, and the first two went on air without those commands.

**Cause.** [Two routers needed no desk](starts-in-doubt.md) if each said that it had forgotten nothing. That was a machine's word about itself, and a snapshot brings the word back. So it does for a process that is resumed, which counted as having never stopped.

**Fix.** That word now counts only beside a witness: a router that has not stopped, and that saw the third drop out before this partner. It is the rule that already served when every desk is silent, so `Founding` no longer knows of the note.

| option | result |
| --- | --- |
| Take the note out | Safe. But a lost hub and one restart would always keep the show dark, which is promised not to be so |
| Trust the note only if the machine's uptime shows no gap | By argument, it gains little. A restored machine resumes its router, which reads no note. And a pause leaves the same gap |
| Trust the witness alone | It would serve containers and reboots too. But the witness may have been cut off while the third came back, and then one plain disk that is put back loses takes |
| Have a desk record each start, as a third voter | Two routers could then not go on without that desk. Not built |
| **The note and the witness** | Chosen |

**Cost.** With a router and a desk lost, an order is now needed if both of the other routers restart at once, or if the one that comes back had stopped before the third did.

**What no design can mend.** Router B is paused, A is cut off, and C and a desk die. B wakes, A comes back, and the two must go on. Or B was saved at that moment, answered takes with C, and was put back when C and the desk died.
A and B then hold the same bytes and hear the same packets. The note plays no part in that.

**What is left, and is not proved.** The same loss, where A stopped and kept its note, or where B's router is restarted after the restore. The run that it cannot be told from is the promised one, a lost hub and a restart, but for the gap in B's uptime.
It needs the snapshot to be made while B was stalled alone, and C to come back after that. `OldDisks.KnownBugAMachineThatWasSavedWhileItWasAlone*` shows it.

**Containers.** Docker gives each start a new `/dev/shm`, so a router there always needed an order. Nothing that a container keeps by default is both outside the store's snapshots and gone at a reboot, and the witness alone is not safe.
So `docs/containers.md` now mounts a folder of the host's memory there. Each container needs its own, since a router removes the notes of stores that it cannot see. Without that mount the order is still needed.

**Tests.** `OldDisks.OfAMachineThatIsPutBackWithItsMemory*`, `OldDisks.AreFearedByARouterThatRanOn*`. `OldDisks.AreNotFearedByTwoRoutersThatProveTheirs*` restarted both routers at once, and now restarts them in turn.
So did `two_routers_and_a_silent_desk` in `tests/known_bugs/cases/recovery.py`. That is the very run which lost takes, so it now expects the wait.
