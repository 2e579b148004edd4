# Seats, and starting on two routers

**Problem.** After a power cut, two sound routers aired nothing while the third was dead. A production could not move, or take a spare. Both came from the roster: who the routers were was
gossiped beside the schedule, and every way in needed all three to hold the same one. [two-disks-cannot-start](two-disks-cannot-start.md) proves that no rule starts on two and survives *every* rollback.
That still holds. What changed is the promise: such a loss now takes three faults, and is reported afterwards.

**Chosen.** The state has three seats, and a restart, a new disk, a spare and a move are all one entry, a claim. [schedule-safety.md](../docs/internals/schedule-safety.md) has the argument.
The rules were first searched in two Python models, without slots or clocks. This page lists where the code differs from those, and why.

## A stall must not need a disk

A life votes only half a second past what it has committed, so a stall of a minute would take 120 rounds to make up.

| option | result |
| --- | --- |
| Leave the generation when 2 s behind, and start again (the first design) | Not built. A start needs two working disks, so two hung disks and a short partition would cost pictures for good. Each long pause would also make pending answers `unknown`. |
| Catch up half a second at a time | Built, as the mutant `never-raises-the-horizon`. The storms' gaps of hours are never made up. |
| Keep granting ceilings | Not built: two mechanisms for one bound. |
| **A batch may raise the horizon** | Three rounds for any stall. `Starts.ALongStallEndsWithNoDiskAtAll` is on time within ten turns after 60 s, with every disk hung. |

It needs one more rule of timing. Slots that have just come within the horizon are late by the clock, and both peers would give up on the batch that raises it. So lateness counts from when a slot could first be closed.

A survivor now leaves only for a start that can be made: its partner holds a ticket, vouches, and has a working disk. Otherwise it stays, since the third may come back.

## Other changes to the design

| the design | the code | why |
| --- | --- | --- |
| A ticket is the entry's generation and tick | The proposer draws it | The machine then needs to know nothing of generations, and eras draw theirs too. |
| The machine checks the stayers' tickets that a claim names | No such check | A router that has not committed one claim cannot offer another past that one's first tick, and the machine refuses any sooner. |
| A life is a random number | A random process and a count | A router must tell its own past lives from a second machine with its name, which it must yield to by exiting. |
| Any report of a starting life can be claimed for | A request quotes a tick from after the seat last changed | A late report of a dead life would unseat a sound router. That is safe, but costs its frames. |
| The next number | At least the time in microseconds | The model's "outranked" loss needs a start that takes too low a number. Rosters already had this floor. No promise rests on it, and half the storms run without it. |
| Any offer may supply the state, or stand for the third | Only one whose router promises too | A replayed offer of a dead third would switch vouching off. |
| Ages within 10 s of the note | Also, not behind what the partner saw it save | With ages alone, a copy from up to 10 s *before* the partner dropped out passes, and loses takes: the mutant `forgets-what-peers-saved`. A disk never goes back, so this refuses no sound pair. |
| Two clocks: the later | The later, if within 2 s | One clock a day fast would have begun the generation a day ahead. |
| Wait 1 s for the third | 2 s, or 6 s if it is heard | Argued only: a start on three needs no vouching, so it is worth a little more. |
| Tickets of a first start count at once | Only once it has run, and nobody votes until all have saved it | Two first starts that were cut short could otherwise each leave two holders. |
| Two lives that claim one ticket raise an alarm | The one that loses the seat tells the stayers, and exits a turn later | The stayers cannot tell a clone from a quick restart: in one hub the loser falls silent within two ticks of the request. At first it only exited. |
| All of an era's tickets found it | All its routers promise, and two hold their tickets | A disk that was lost between drawing and founding cost an order, which a first start never did before. The mutant is `an-era-needs-every-ticket`. |

## What the simulator found

| seed | fault | mended by |
| --- | --- | --- |
| story 19 | A replaced process hid its successor from the other two, who listened to one process for each name | Weighing every process that is heard |
| storm 5 | A third router with no ticket saw all the promises first, and began its next life before its own promise had left | It waits to hear the generation running |
| storm 35542 | A newcomer came in two ticks ahead of the only other voter, which was too little behind to be sent a ledger. Neither could move | Sending one when stalled |
| moves 1481 | Only the router that was losing its seat had saved that the generation ran, and its state was left out | It promises too, as no founder |
| moves 342 | Only the leaver had saved its own replacement. It promised in the newcomer's place, so the newcomer counted as absent, and stayers that did not vouch waited with all four routers there | The newcomer's offer counts. It does not promise, but the same three would have started without it had the leaver not saved that tick |
| storm 1000036 | An offer from before its ticket was drawn passed for a lost disk, so two founded the era, and one more bad disk needed an order | An offer counts only if it knows of the era |

None of these lost an answer or split a slot. All six stopped progress.

After the last, 24,000 storms, 8,000 moves, 2,560 stories, 960 matches and 320 odd matches passed, with about a million answers. Their seeds were from 1,000,000 on, and include that one.

## Rules that no search catches

Two rules have a unit test in `seats_test.cpp` and no mutant. 300 runs of `moves` and over 1,000 storms passed without each.

- No ticket is issued while a stayer's own is not on disk. Without it a power cut needs an order, but nothing is lost.
- An era's tickets do not found it again. That needs two of its routers moved out, and all three starting with nobody else in reach.

## A wrong guess

`SlowRouter.IsTrustedAgain*` began to fail, and the horizon was suspected: a router that is 400 ms behind has little room to vote. But its drill, with `slack_ms = 0` and the death at 3.1 s,
fails 22 of seeds 1 to 100 on `d0140889`, and 24 with seats. The test had passed by its seed, and it is likely that new random draws moved that. Seed 266 of `SlowRouter.CostsNoFrameWhenTheLead*` also fails, with the same seven repeats
when the horizon is 5 s, so that is not its cause either. It is not traced. Seeds 1 to 81 of that drill pass.
Both have since been [traced and mended](bug-slow-router-three-causes.md).

## What was deleted

Custody, origins, seven of the ten doubts, and the right of three routers to issue their own tickets. No router had used them since eras, but the schedule's simulator started that way, so its storms tested a path that no node took.
It now starts by an era, and cuts processes off from the catalogue at random. It no longer draws another show's disk, since no link opens to one. `simulate changes` draws those.

Origins still rank the three ledgers of an upgrade. They ride in the migrated generation's draw, which only has to be a name, so nothing outside `migration/origins` knows of them.
The rule for an upgrade that was cut short is gone: such a start had copied the best ledger and committed nothing, so either choice has every answer.

**Cost.** Stores that were emptied and *ordered* to start under the same show id are the show. If the earlier disks are then put back on two routers, the third's outranks them, and the start waits for an order. Origins would have chosen the two.

## Two faults that the simulator could not see

| fault | how it showed | mended by |
| --- | --- | --- |
| A report that came after a later one was dropped whole. A ledger is long, so short reports overtake it whenever the link paces or mends it. | With 1,000 bookings and 5% loss, a restart took 16.2 s to vote. After 480 salvos of 64 outputs, routers did not start in 45 s. Storms reorder, but ask for progress only once they have stopped. | A late ledger of the same life counts. The first now takes 0.7 to 0.8 s, and the second 1.5 s. |
| A production that was added again lost its schedule, but not its old era's record and tickets. Its routers raced the catalogue to found that era again, and the next restart would have dropped all that they then saved. | An unrelated test began to fail once two tickets were enough. A race between erasing and recording the era was suspected first, wrongly. | Such a router counts every earlier addition's era as over. Dropping only the ticket was built first, but would still have let it join peers that had yet to get the version. |
