# Placing by load, and draining

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem
Placement counted productions. In a file of the target's shape, London's routers carried from 2.7 to 11.1 Gbit/s. Every receiver of a hub took every output, so a new pair added load.
A router that was added idle got one worker, and had to restart to take a large production. Servicing a machine meant editing each production, and living with its alarms.

None of that could go by `check`, which advised a router 5 to 12 times the cores that it used ([world-saturday](world-saturday.md)). It would have refused good files.

## Calibrating `check`
The old figure was the larger of the workers and twice a cost for each Gbit/s on the LAN, plus one. The workers decided it in most shows, and they follow a rule that keeps them a third full.

`show/cores.cpp` now has one model, for `check`, the dealer and the refusal. It was fitted by hand to the runs in [where-the-time-goes](where-the-time-goes.md), on an EPYC without AVX-512. No new run was made, since the machine was crowded.

| drill, Mbit/s | nodes | measured | by bytes alone | with a cost for each frame | advised |
| --- | --- | --- | --- | --- | --- |
| `every-camera`, 200 | routers | 9.0 | 8.8 | 9.0 | 21 |
| | gateways | 12.0 | 12.2 | 12.3 | 32 |
| | all | 22.2 | 22.4 | 22.8 | 58 |
| `every-camera`, 240 | routers | 10.0 | 10.5 | 10.5 | 24 |
| | gateways | 13.4 | 14.5 | 14.4 | 32 |
| `768-flows`, 110 | all | 13.5 | 12.9 | 14.4 | 32 |
| `768-flows`, 150 | all | 17.8 | 17.1 | 18.2 | 43 |
| `long-haul` | all | 12.1 | 14.8 | 14.5 | 34 |
| `uhd`, 900 | all | 15.0 | 18.4 | 17.0 | 39 |
| `busy-hosts`, an earlier build | all | 20 | 26.2 | 25.8 | 63 |
| `many-matches`, an earlier build | all | 22.7 | **14.3** | 21.2 | 121 |
| `kestrel` | routers | 4.4 | 7.6 | 7.5 | 19 |
| | gateways | 2.3 | 7.8 | 7.6 | 16 |
| | all | 8.4 | 18.8 | 18.5 | 47 |

**A wrong guess** was that bytes are enough. `many-matches` has small frames and sound, and came out at 0.63 of the truth, which is the unsafe side. Each frame of each flow now counts as 0.6 Mbit more. 0.5 gave 20.1.
The model was fitted to `every-camera` and `many-matches`, so only the other drills test it. What RTP costs is still from 4.0.0's one run.

Kestrel stays high. The model allows a different camera on every program and preview, and its operators choose a third as many. A file cannot say what operators will do, so that stays.

**The margin is 2,** with at least two cores for a machine. That minimum is most of the advice for `many-matches`, which has 60 small nodes. A file is refused only when the mean would pass the cores, with no margin.

## Where the dealing happens
| option | |
| --- | --- |
| While each production is read | Not built. Its rates are known only once its outputs have been read, and those need its routers. Pinned work further down the file would not be counted |
| Every node deals as it reads | Not built. A better calibration would then make two releases disagree on one version |
| **Read as before, then deal within each hub, and pin** | A version has nothing left to deal. Hubs, and so windows and cascades, are settled by the first reading |

Only receivers need a second reading, since an output's RTP is read for its receiver. That happens once, for the file that adds the output.

The dealer is greedy: the heaviest first, to another zone, and then to the least full. Rebalancing lifts each production and output in turn, and moves it if that gains a quarter of its weight.
With productions of 30, 10, 10 and 10 outputs on six routers, the busiest had over 1.3 times the mean by count, and has under 1.05.

The drills' judge read the fullest file afresh, and so expected other replicas than the version had pinned (`simulate carriers --seed 22`). It now deals the drill's files in turn.

A hub that states no cores or zones keeps the old count, so that no file and no drill changes its routers. A running production keeps its turns until it is rebalanced.

## Draining
`drain = true` in the file was the first plan. The command would have had to edit TOML, and every engineer's copy would then undo the drain. So it is a pin, which the show's key signs, and the text stays.

A twin cannot be emptied, since nothing else has its cameras or its leg. It works on until it is switched off, and nothing counts on it. Each of these was found by a test or by reading, after the first form:
- Switching off a drained receiver made a take wait for its lease, under `cuts_slow`. It now gets no lease.
- A gateway's twin sent half of each frame until it noticed the loss. It now sends all from the drain on.
- With its alarms quiet, incidents counted a drained twin as protection.
- A later file could remove the other twin, and leave the only one muted. A node that the show needs is no longer excused, nor is a router that still has a seat.

## Scaling
All in the simulator, which charges for work, with one seed: 4 s at 300 Mbit/s, under 400 cuts a minute. Each router or receiver under test has one core. The drills are `scale-*`. Nothing was measured live.

| machines | outputs that passed | that failed | growth |
| --- | --- | --- | --- |
| 3 routers | 8 to 16 in twos, 26 to 50 in fours | 52, 54 | |
| 6, with the first dealer | 20, 24, 28, 56, 64 | 96 | |
| 12, with the first dealer | | 150, which never came on air | |
| 3, 6 and 12, with sending dealt too | 50; 84, 90; 150, 160 | 170 on twelve | **1.8 and 3.2** |
| 1 receiver | 5 to 8, 20, 21, 29, 30 | 22, 23, 24, 26, 28, 32, 34 | |
| 2 receivers | 40, 42, 44, 56, 58, 60, 64 | 46 | **2.1**, by the first failure or the last pass |

A nearly full receiver misses a few of the standby's trial frames, which fails the drill with no repeat. So its results do not come in order.

**The first dealer gave each router as many outputs, and not as many to send.** A standby sends almost nothing, and the turn that picks it has a period of six, as twelve routers' pairs have. So the same router of each pair
always sent. At a tenth of the rate, workers were from 15 to 25% busy. The dealer now orders each pair, and they are from 19 to 23%.

**Twelve miss the aim of 3.4.** At 170 outputs they were 90% busy on average, where three pass at 92%. Each output costs 0.062 cores on twelve and 0.055 on three, which alone would allow 3.5 times. That is probably
because outputs that share a camera no longer share its holders. The busiest router also has 7% more than the mean, probably since a camera's third holder is chosen by a hash. Choosing that by load was not tried.

## Not done
- Workers do not change on air, since a node's ports follow from them. A node that states its cores starts with all that it can use.
- Cameras are not dealt among a venue's groups, and a venue's lines play no part in the dealing.
- A seat that moves still leaves two voters for about a second. Where the voters carry, some outputs then have one replica.
- A drain moves work only within a hub. The dealer does not ask which routers answer, so the command refuses a silent one by name.
- Lines are measured for each site, and not between two.
