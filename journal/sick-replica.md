# A budget that stopped the only sound copy

## The problem
The [independent check](independent-check.md#a-slow-router-taken-for-a-queue) lost frames to one router that was 40 to 70 ms slow. That breaks the promise of no single point.
The receiver's [budget](overload.md) was the cause: with it switched off nothing was lost. But 52 simulated runs had lost nothing either, so the first mend was made blind, and was only a part.

The simulator's LAN was too good. The meter lets a wait off when one sender is spared, and on an exact LAN a healthy router always is. With 2 or 3 ms of jitter
at the receiver, none is, and the loss appeared at once. It was far larger than the live runs had shown, and a real port with room for three copies did the same with no jitter at all.

## Each change by itself
Four outputs of 10 Mbit/s, and six faults of 1.2 s on the three routers in turn, each amid 20 warm takes. "Slow" is 10 to 180 ms each way, and "lossy" 5 to 70%.
Figures are repeats in four simulated seeds, of 12,800 frames. Each row adds to those above it.

| | slow, on a LAN with jitter | lossy, the same | slow, port for 2.3 copies | lossy, the same | slow, port for 1.4 copies |
| --- | --- | --- | --- | --- | --- |
| before | 785 | 327 | 1,493 | 307 | 1,856 |
| a sender that was overtaken is not timed | 498 | 421 | 861 | 441 | 1,172 |
| and changes places with its standby | 1 | 421 | 7 | 441 | 142 |
| a replica proves itself by whole frames, not packets | 0 | 3 | 4 | 143 | 137 |
| room for two copies means two; only a stop of all routers holds standbys back | 0 | 0 | 0 | 43 | 145 |
| no budget at all | 0 | 0 | 334 | 184 | 5,777 |

On eight fresh seeds, with the smoothing below, the five columns went from 1,681, 734, 2,673, 718 and 3,657 to 0, 0, 10, 86 and 291. With a port for 3.2 copies, a slow router went from 1,975 to 0,
and no other fault cost a frame. `check` advises a LAN of four copies.
Live, twenty slow routers in a row cost 9 and 10 frames before, and none in two runs after, in turn on a busy machine.

## The loser: passing the lead
"Try passing the lead to whichever replica delivers" is symmetric, and needs no idea of slowness: when the lead fails and the other makes a frame whole, they swap.
It had 147, 73, 55, 63 and 177. It also made a paused router cost 73 to 120 frames, where that had cost 0 to 2. While both send, a frame is credited to whichever is a moment quicker, so the lead
flapped, and at each swap one of them dropped what it had waiting. The kept rule has no memory but the meter's 250 ms.

## Wrong guesses
- **That it was one bug in the meter.** Mending the meter alone left two thirds of the loss. The slow router went on filling its share, however well the port was measured.
- **That overtaking could be judged after taking off each sender's usual delay.** A standby that is first heard behind a queue has that queue in its usual delay, and then seems to overtake everyone. The raw stamps are used.
- **That any sender that is overtaken is slow.** With the ports *out of* all three routers full, each overtakes the others. None was timed, the budget opened, and 67% of frames were lost where 16% had been. Only one sender can be slow.
- **That the rule of whole frames could go,** once the last row was in. It then gained 4 frames on the seeds in use, and 30 on fresh ones.
- **That any standby can change places.** One in another hub has parity, so the pace may not carry a whole copy of its own. With a port for 1.4 copies, a slow first replica then cost 657 frames in eight seeds,
  where it had cost 289. It now keeps its place in that case, and costs 182. With 3.2 and 5.2 copies, 81 and 15 became 53 and 2.

## A queue too short for a burst
The same table of faults showed a gap in the budget. With no slack a frame leaves in one burst. A port with room for 1.8 copies and a queue of 5 ms dropped the end of every burst, while no queue
stood and the budget saw room. Now a broken frame, with a wait beside it, makes replicas spread frames at their pace for 50 periods. It does not count if only one router's frames break.

| share of frames, with a port a tenth short of the usual two copies | `slack_ms = 0`, 5 ms queue | the same at 25 frames a second | delay of 90 ms, 5 ms | 25 frames a second, 20 ms |
| --- | --- | --- | --- | --- |
| before | 8% | 82% | 56% | 13% |
| frames are spread, where waits were under 8 ms | 2% | 26% | 20% | 13% |
| and the standby sends no spare copies meanwhile | 1% | 3% | 3% | 13% |
| **and whatever the wait was** | 1% | 3% | 3% | 2% |

On fresh seeds, 28 layouts with no slack cost 0 to 9%. They cover 25, 30, 50 and 60 frames a second, queues of 5, 20 and 100 ms, one output and four, and a slow thread.

With slack, a replica shed its oldest frame once three were waiting. At 25 and 30 frames a second a lease never has three, so frames went out of turn. The line is now 60 ms.
That took a 5 ms queue from 37 to 21% at 25 frames a second, and from 27 to 12% at 30. Half of the 21% is the first 240 ms of the 2 s. Believing two slow periods in place of three, where they last 60 ms, took it to 19%.
At 30 frames a second that left the mean alone, and one seed of ten went from 15 to 13%. Smaller batches gained nothing.

## Where the limit lies
A port that is a tenth short of even *one* copy has, with no slack, more than twice the load that it can take. That costs 13 to 17% at 50 frames a second, 35 to 52% at 25, and half or more behind a 5 ms queue.
At 25 frames a second a frame has about 36 ms of its 40 in which to cross. So three frames of four fit, and the floor is 25%. A single output's frame does not fit at all.

A single output that is cut 40 times a second needs over six copies, and lost 9 to 22 frames to a slow router at 3 to 5, where it had lost 419 to 614.
Under 2.4 copies, a router that is lossy, or that hears of a cut late, still costs frames just after cuts. Its first failure is the only sign, and the port has no room to send everything twice.
