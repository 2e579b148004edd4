# Overload sheds whole flows, by rank

## The problem
With too few cores, every output lost frames. `every-camera` repeated 27,000 in 22 s. Scaled down, fourteen outputs of 300 Mbit/s on two cores got 3 pictures through, of 14,173.

Routers could already say that they were overloaded, and gateways then shed idle cameras. That failed in four ways:
- **A router's lag was blind.** It went by the newest packet of a turn. A thread that waits 30 ms for a core, and then empties its sockets, reads a fresh packet last. In a trace of a live collapse, neither of the two routers that we looked at ever called itself overloaded. `slow_threads` had never shown this.
- A gateway did not judge itself. It dropped idle frames as they ran out of time, while the schedule counted those cameras warm.
- Cameras came back by half the load at a time, which suits a queue that shows within a round trip.
- Nothing on air was ever given up.

## The design
Every flow has a rank that all nodes work out alike. `Admission` turns a node's lags and the wanted flows into one limit on that order. It knows nothing of packets, so another media plane need only give it `WorkerLoad`s.

| choice | why | the other way, which was not built |
| --- | --- | --- |
| A limit on a shared order | Routers' wishes nest, so a gateway can take the middle one | A number of cameras for each venue would have to be shared out, and would not respect priority between venues |
| Only gateways shed | One mechanism, which relieves every machine on the way | A router that dropped its own outputs would also help where many show one camera. But it would leave them on one replica for seconds after it was well, and the next fault would cost frames |
| An output goes once the overload has cost as much as that will | A brief or slight overload is cheaper shared out: a tenth too much costs a tenth, where one output of four costs a quarter | Shedding at once |

## Measured
Live, an eighth of `every-camera` for 20 s: 24 carried cameras of 300 Mbit/s, four outputs, a cut path and a burst. It takes 3.03 cores, and its nodes had two. The emulator could use two more.
Both builds ran at once, on cores of their own, with a new seed for each pair.

| | before | by rank |
| --- | --- | --- |
| repeats | 129, 415, 88 | 0, 0, 0 |
| frames excused by the machine's stalls | 11, 49, 63 | 0, 12, 0 |
| checks that fail | 4, 5, 6 and 7 in each | 7; 4 and 7; 7 |
| cores of nodes | 1.92, 1.89, 1.82 | 1.52, 1.52, 1.51 |

Check 7 must fail, since carried cameras are shed. A quarter of the two cores is left unused, which is the price of not probing to the edge. These runs came before the last three mends below.
With those mends, the same seeds on a busier machine gave 2, 0 and 0 repeats, against 1,106, 159 and 175. Stalls excused 5, 12 and 8 more. All three failed checks 4 and 7, and the first 5 and 6 too.
Without the stall watch, three runs of earlier builds had 7, 0 and 0 repeats, and in at least two of them the receiver skipped a few frames.

Fourteen outputs with nothing idle, on two cores, one run each:

| build | what viewers saw |
| --- | --- |
| before | 3 pictures |
| ranks, with the router's old lag | seven outputs clean for 15 s, and then a step too far collapsed all for the last 3 s |
| and slower steps | the same collapse, after 9 s |
| and routers going by their oldest packets too | the first six outputs had no repeat. The seventh came back and stayed, and the eighth was tried once for 0.5 s |

## What we got wrong
- We blamed that collapse on steps that were too bold. It was the blind lag: routers went on with standbys' copies and full answers, and that kept them behind after the step had been taken back.
- After a stop of 120 ms, routers at about half load shed twelve cameras, since their lag did not fall at first. A stop now excuses three times its length.
- A gateway shed two outputs for no reason. Idle frames that were already queued ran out of time after the cut, and passed for lost air. Losses now count only once a cut can have helped.
- Cuts overshoot, and the wait before a step then kept outputs off for 16 s. A worker that was busy all the time has a core to itself, so its time is now trusted to say what fits.

## A lag that wanders
At 60 µs a packet, three simulated routers shed two or three outputs of nine, and then three to seven others went on losing frames, on all of 12 seeds.
We took it that two routers kept up, and outvoted the third. A trace of the limits showed that the busiest router had never set a limit on air at all.
Its lag wandered between 30 and 60 ms. Each dip of 5 ms passed for draining, and began the wait for an output's price again. So the least busy router decided.

A lag now drains only if it beats its best since the last cut, and only a cut begins that wait again.

| µs a packet | before | now |
| --- | --- | --- |
| 52 | two shed, and four more lose 9 to 93 frames of 150 (4 seeds) | three shed, a fourth for part of the time, and the rest clean (4 seeds) |
| 60 | as above | four shed and the rest clean, on 15 seeds of 16. The other sheds a fifth |
| 70 | on 3 seeds of 4, outputs that are not shed lose frames | five or six shed, and the rest clean (4 seeds) |

We also let a router that was over 90% busy and still lost air shed one more (`f142f1d1`). That mended nothing further, and shed a fifth output on one seed of 8, so it was taken out.

## What is left
- Routers that suddenly get far too much lose two to four frames on each output before the gateway's shedding reaches them. They could drop idle packets unread, if packets said their rank.
- On shared cores, a worker's own time says nothing of the room that is left. Its wait for a core, from `/proc/self/task/*/schedstat`, would.
- Full paths and receivers still share the loss among all outputs. A path gives no measure of room but trying, and drills ask for pictures within a second of its return.
- `every-camera` itself has not been run.
