# The start of a squeeze

## The problem
`PreviewsAreShedAndCutsStillLand` had repeats on 36 seeds of 108 ([last-seeds](last-seeds.md)). Paths of 35 Mbit/s with 100 ms of queue carry two to six cameras of 13.5, while two operators
cut 200 times a minute. We took the cause to be late news. Counting the packets of each lost frame showed four causes, and that was the least of them.

| cause | now |
| --- | --- |
| The queue dropped a preview's frames, as it should. Then a take landed on them, since the word that it was shed was still in the queue | A router that sees the queue form times takes as cold ones |
| Cameras on air left one after another, so the last lost 70% of its packets and the first none | They take turns, batch by batch |
| With nothing idle, the allowance grew untested until the paths counted as open. A backlog then filled them | No backlog for 5 s after a queue on all paths, and half the threshold |
| A take put back the load that had just been shed | Protection goes at once |

## What was tried
Seeds with a repeat, of 48, in the first 8 s of that scene.

| change | seeds |
| --- | --- |
| none | 17 |
| cameras take turns | 13 |
| no backlog for 6 s | 17 |
| Lean at the first overload, if no more cameras are idle than on air | 18 |
| 10 ms on all paths is full | 15 |
| the first three together | 11 |
| and the router's own sight of the queue | 4 |
| and the 10 ms | 3 |
| and reports from 6 ms of queue, over 21 ms and not 42 | 2 |
| that, without the turns | 6 |

No change did much alone, since most failing seeds had two causes. The quicker reports were not kept. Nor were Lean and the 10 ms at a first queue: a route that is 12 ms longer would then
cost protection. They apply only to a queue that comes back, which on 72 seeds left 2 or 3 either way.

## What is left
Three seeds of 108 still have repeats in those 8 s, which hold the whole squeeze.
In seeds 12 and 61 the backlogs of cold takes set out within 30 ms of the squeeze, and the queue overflows 40 to 90 ms into it. The round trip is 60 ms, and a report needs a period or two
more, so no news can be in time. A gentler backlog would help, at the price of every cold cut. In seed 48 four cameras on air need all 35 Mbit/s even when Lean, and meet a queue that is already full.

## When the seeds moved
The catalogue shifted every simulation's random draws, and two tests that had passed on their seeds failed.

- The scene had repeats on 2 seeds of 80 both before (12 and 61) and after (36 and 61). In seed 36 two cold takes, 26 ms apart, meet the first queue. The lost frame was captured 30 ms before the venue's
  first report of it, so it is the case above. The test had four seeds on which that did not happen. It now has ten, and the rule itself: only a frame from the last delay before the first news may be lost.
  A first draft said 100 ms, and failed on seed 61, which loses a frame from 120 ms before.
- Twin gateways went Lean though shedding was enough. The wait for a cut to show counted the queue as it was first reported, 22 ms, and it grew to 100. The wait now grows with the queue.
