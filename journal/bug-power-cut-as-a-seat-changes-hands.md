# A power cut as a seat changed hands needed an order

**Problem.** A claim voids the leaver's ticket at once, and the newcomer saves its own only after both stayers have saved the claim. For about 0.1 s, two tickets are on disk.
A power cut then, with one stayer's disk lost, left the production dark, under an alarm that two disks were bad ([find 2](agreed-show-check.md#finds)).

**The wrong guess** was that the newcomer should save its ticket before the claim. That allows two schedules. Say that L leaves for N, and stayer A has saved the claim, but B and L have not.
A and N then hold two tickets of A's state, and B and L hold two of B's. The pairs share no router, and their disks vouch for each other. [Step 7](../docs/internals/schedule-safety.md) exists to prevent just that.

| option | result, by argument: only the last was built |
| --- | --- |
| Save the ticket first | Two schedules, as above. |
| Count that ticket only if the leaver has saved the claim | Safe, but the leaver need not have saved it, so the gap only narrows. |
| Count the leaver's ticket if the newcomer shows none | The newcomer's disk may be the lost one, after it has acknowledged takes with B. This is the mutant `undoes-a-claim-by-name`. |
| **The newcomer first saves a mark that it has no seat, and a start may undo the claim** | Chosen. |

The mark tells a disk that never took the seat from one that was lost. It is the name of a life, so it needs no random draw, and it goes in the save that every process makes as it starts.
A start of A, L and N has two of the old three and two of the new three, so it shares a router with any other. L gets its seat back, and the move is then made again. Tickets are issued as before.

Only a seat that changes its router waits for the mark. A router that returns to its own seat on a new and hung disk still votes.

Three routers of which one only promises now wait the usual 2 s for a seat's router that is unheard. Otherwise a claim would be undone whenever B was the last to boot.

**What is left.** If the leaver is away too, as when a spare replaces a dead router, that is two faults, and the start waits. Its alarm now names the leaver.
A newcomer's disk that is put back in place has the mark again. Any router that saw it save prevents the undoing, so a loss also needs A to have dropped out in that moment, and B to be absent or empty. The safety page lists that.

**Checked.** 1,500 runs of `moves`, 2,000 storms and 120 stories pass. Nothing counts how often those undo a claim, so the six new mutants are hunted by `Handovers.*` and `SeatChange.*`, which catch them all.
That the newcomer must promise has an argument, and no mutant.
