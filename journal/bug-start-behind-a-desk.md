# A start on rolled-back disks lost acknowledged commands

**Found by** the test of known bugs, on real processes and block snapshots. A take, a booking and a lock went, with no alarm at the start, in three ways:
one disk went back and two routers started alone; two or three disks went back; a newcomer's disk went back to before its seat.
A block clone that started beside the third router, behind a partition, ran a second schedule.

**Cause.** A start went by the routers' disks alone. [bug-two-bad-disks](bug-two-bad-disks.md) and [seats](seats.md) prove that those cannot tell a rollback from a power cut.
But the desk had given out the answers, and nobody asked it.

**Fix.** Each reply carries the generation and the count of commands that are on two disks. The desk keeps the highest, and saves it afterwards, so no take waits for its disk.
Routers ask the desks while their schedule is stopped. A start that lacks a desk's count waits for the third router or an order. Two routers must hear every desk.
That also stops the clone, which does not reach the other hub's desk. Three wait 1.5 s, and a desk that is heard later raises `schedule_forked`. It is then told to drop its count, or it would bar every later start.

**Wrong guesses.** `Papers::answered` looked like the count to send, but it lagged behind the answers that were released. Ticks that are committed together are now answered together, so the count is exact.
Receivers are no witnesses: a frame airs before it is saved, so every power cut would need an order.

The test of the fixes found two faults in the first one. An `unknown` during a start carried the new generation with a count of 0, which wiped the desk's note. A router now names nothing until its generation is on two disks.
And with the only desk dead beside one router, a restart of another left the show dark, with nobody to order it. With every desk silent, a router that never stopped now starts with its partner, if both had outlasted the third.
That is no proof, and docs/schedule-safety.md names the case that it misses. After a power cut those two still wait, until a desk runs somewhere.

**Tests.** `OldDisks.OfTwoRouters*`, `OldDisks.OfAllThree*`, `StartsWithADesk.*`, and `schedule_sim snapshots`, which puts back the disks of routers with and without seats.

**Cost.** Two routers no longer start by themselves while any desk of the show is silent. So after the loss of a hub with one router and a desk, a restart of either other router needs an order.
In 800 storms of `framelock simulate changes`, acknowledged commands fell from 32,666 to 30,631, and orders rose from 432 to 543. A desk syncs one small file up to five times a second while it answers.

**What is left.** If the desk's disk goes back with the routers', every node is as it was after a power cut before the take, and that must start by itself. `Starts.KnownBug*` and `MemberTest.KnownBugTwoDisks*` show it.
A clone that reaches every desk, with no command answered since it was made, still starts. Only its meeting with the original ends that.
