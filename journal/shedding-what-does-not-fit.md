# Shedding only what does not fit

## The problem
`every-camera` at 300 Mbit/s ran clean on 22 cores of 32 with shedding off. With it on, it shed most of the cameras for lags of 20 to 80 ms, and took 10 s to take them back.
The judge took the worst wait of any worker, cut 15% and 1% more for each millisecond, and spared nothing once it was shedding.

We logged each worker's least and greatest wait in every 50 ms, with shedding off, in two runs of 22 s while the host took a tenth of the cores. **The median worker's least wait was 0 while the worst one's was over 100 ms.**
Rules were then replayed on the routers' logs. The figures are the spells in which two routers would have shed, and their length in all.

| rule | the noisier run | the other |
| --- | --- | --- |
| any worker, over 3 ms | 8; 15.3 s | 8; 5.5 s |
| any worker, over 19 ms | 8; 12.3 s | 4; 2.8 s |
| **the mean of the workers, over 3 ms** | 7; 8.3 s | 1; 1.0 s |
| the mean, over 19 ms | 6; 4.8 s | 1; 0.8 s |

So whose queue counts matters far more than the slack. The spells that remain were real: the host took so much that frames on air were lost.

## The design
- `LagWatch` keeps the least wait of each 40 ms. A period counts only if that did not fall, and a stall counts as one period however long it is.
- The growth of those least waits is the share of the work that was not got through. A cut keeps nine tenths of the rest.
- The part of a cut that only works off the queue is given back as soon as the queue has gone.
- A load that has just fallen, by any node's cut, has yet to be felt. Before, each router cut again from what the last had left.

## Measured
Simulated: 24 carried cameras of 20 Mbit/s and three outputs, one seed, for 6 s. With stalls, each worker stops three times a second for up to 50 ms.

| scene | before: shed; repeats | now |
| --- | --- | --- |
| routers 95% full, with stalls | 13, and still 7 at the end; 11 | none; 7 |
| a gateway a fifth over | 22, and still 8 after 3.5 s; 0 | 8, and 6 after 0.5 s; 0 |
| routers a quarter over | 12, then 9; 19 | 20 for 0.6 s, then 7; 6 |
| the same with stalls | 16, then 8 to 15; 29 | 22 for 0.6 s, then 8 to 11; 23 |
| a gateway overloaded for 1 s | still 5 shed 4 s later | all back in 1.6 s |
| routers overloaded for 1 s | still 6 shed 4 s later | all back within 2 s |

All but the last row are from before the steps back were shortened, and the gateway's from earlier builds. Live, one run each, on a host that took 1 to 6% of the cores:

| `every-camera` | before | now |
| --- | --- | --- |
| at 300 for 22 s | shed in the burst of takes | passed |
| at 400 without AVX-512, for 8 s | sent half of the bytes; 26 repeats | sent two thirds; 203 repeats |

The last two are not alike. The drill waits for every camera, so the first was judged after 20 s, and the second amid its first step too far.

## Each change by itself
Repeats on routers a quarter over, without and with stalls. Each row adds to the one above.

| | repeats |
| --- | --- |
| the new judge, with 16 ms of slack, and a cut of only what does not fit | 33, 70 |
| an overloaded worker no longer makes the LAN count as crowded | 33, 50 |
| holders push up to 32 ms of lag, and not 5 | 33, 53 |
| 8 ms of slack, and the cut allows for the queue's growth until it is felt | 27, 34 |
| holders push while the frame can be in time | 18, 32 |
| the queue is worked off in 100 ms, and not 200 | 11, 24 |
| 4 ms of slack | 6, 23 |

Carried cameras set in at 4 Gbit/s in a second, as in [workers-stay-on-their-cores](workers-stay-on-their-cores.md). That was not timed again.

## What failed
- **The same slack for routers as they have for their frames.** Frames on air wait behind idle ones, and the lag goes on growing until a cut is felt. A router can spare only about 7 ms at the usual delay, and must cut deep for a moment.
  Gateways send what is on air first, and need neither.
- **A gateway that spares all of a carried frame's time.** Frames are given up a period's worth at once, so the queue never stood, and they were lost with nothing shed.
- **Always pushing.** With nothing idle to shed, routers lost 178 frames of 600, against 37. A router that has nothing left to shed still acts as on a crowded LAN, and loses 45.
- **Excusing the burst after a gateway's pause, whatever it cost.** Routers three quarters full then had 265 repeats, against 40 while most cameras stayed shed. Lost pictures now end the excuse.
- **Going straight back to all that busy time allows,** and steps that double. Busy time says nothing of shared cores. At 440 Mbit/s the show went from 62% of its load to all of it, and had 374 repeats in 4 s.
- **Taking one worker's queue for proof, just after a step.** On shared cores a few workers were 115 to 380 ms behind before the mean showed it. But live the rule gained nothing that one run could show (456 repeats against 485),
  and simulated routers with stalls then shed a third or more on 7 seeds of 16, against 1. The run at 400 Mbit/s above had it. It was taken out.
- **Letting all idle flows back when a machine is three times as quick.** A deep cut alone makes it look so. That is reasoned, and the rule now serves only flows on air.
- **Cutting outputs again after 0.2 s.** Losses are counted when frames are due, so a cut had not yet shown. `Routers.OutputsThatAreNotShedLoseNoFrame` failed on 10 seeds of 16 before this work, on 4 with the new judge, and on 2 with a longer wait.

## What still stands in the way
- **Outputs are not clean when a real machine is overrun.** At 440 Mbit/s, about a third too much, the start and one step too far cost 576 repeats in 5 s. The next 5 s had 5.
  Only a router that reads frames on air first can mend that, which needs a socket for them, or a rank in the header and a way to drop the others unread.
- Room on shared cores can only be found by trying. Each thread's wait for a core would say.
- The controllers were not merged. `CongestionController`, `LimitFinder` and the tries of flows on air keep their own ways back, and the code did not shrink. [ladder](ladder.md) has the reasons why that is hard.
  So a full path or receiver still costs every output, and a router's death with no core to spare still costs frames.
