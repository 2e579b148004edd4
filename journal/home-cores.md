# A home core for each busy worker

All runs are on 32-core virtual EPYCs without AVX-512, with `sched_rt_runtime_us` at 950000, unless they say otherwise. Each figure is the nodes' cores in one run of 5 to 9 s.
One build had switches for every variant. They are kept at the commits "TRIAL switches", "TRIAL home core" and "TRIAL ordinary while roaming", which are ancestors of main and give it no files.

## The problem
A drill has 50 to 70 real-time workers on 31 cores. Linux moved them [30,000 times a second](workers-stay-on-their-cores.md), and scheduling took 5 to 13% of the machine.
A node does not know what else runs on its machine, so it cannot simply be told its cores.

## The first round
Shedding was off. A star marks a failure, with its repeats. The host's wait was 0.3 to 2.3 s for each row of six, but 8 s for `every-camera`.

| | floating | anchored for each turn | pinned in turn, by a shared counter | `SCHED_BATCH`, nice -20 | ordinary, nice -20, slices of 0.5 ms | floating, no stall watch |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel` | 9.36 | 9.24 | 8.98 | 8.72 | 8.84 | 8.36 |
| `many-matches` | 22.4 | 22.3 | 18.0, \*12 | 19.9 | 19.7 | |
| `long-haul` | 15.4, \*79 | 13.7, \*5 | 10.4 | 14.5, \*76 | 12.3, \*1 | |
| `busy-hosts` | 21.0, \*1 | 19.3, \*0 | 18.5, \*333 | 18.2, \*16 | 17.3, \*0 | |
| `uhd` | 26.7, \*824 | 26.7, \*520 | 22.0, \*1,846 | 25.6, \*1,363 | 25.1, \*1,388 | |
| `every-camera` | 27.0, \*1,458 | 27.1, \*2,477 | 25.9, \*89 | 27.6, \*155 | 27.6, \*244 | 26.7 |

`long-haul`'s row says little: [another bug](bug-outage-passes-for-usual-loss.md) made it jump between two states.
**The anchor, on which earlier work had settled, gained almost nothing.** Pinning gained most, but wherever the counter put heavy workers together their core filled, and the kernel stopped it once a second.

## The choice: pinned, until it hurts
A worker that is over 4% busy pins itself where it is. If it then waits for its core for 15% of 40 ms, it floats for 40 ms, and pins itself again. Only the kernel's own counts are read.
This round had the other changes of [the whole load](the-whole-load.md), with shedding on. The host's wait was 0.2 to 1.1 s for each row.

| | floating | **home** | home, leaving at 40% | floating, fewer workers | **home, fewer workers** | ordinary, fewer workers |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel` | 9.39 | 8.26 | 8.04 | 9.20 | 7.70 | 7.80 |
| `many-matches` | 22.2 | 19.2 | 16.3 | 19.1 | 15.5 | 16.3, shed at the start |
| `long-haul` | 15.2, \*48 | 9.7 | 10.6, \*3 | 10.6 | 10.8, \*1 | 9.4 |
| `busy-hosts` | 16.5, \*0 | 13.1 | | | 12.9 | |
| `every-camera` | 26.9, \*124 | 27.0, \*245 | 26.7, \*1 | 26.4, \*6 | 25.7, \*0 | shed, \*62 |
| `768-flows` at 200 | | shed, \*15 | | | 19.8 | shed, \*19 |

"Fewer" is 0.6 of routers' workers and half of receivers'. Leaving at 40% is cheaper, but in `long-haul` 0.9% of routers' timers were over 4 ms late, against 0.16%.
**On a full machine the home gains nothing**, since everybody keeps leaving. And much of what it saves elsewhere is harm that the drill's own stall watch does, so a node on a machine of its own gains less. That was not measured.

A worker at home can be [starved](bug-a-worker-starves-at-home.md), so each has a guard. With AVX-512 masked on a noisier machine, `many-matches` took 15.7 and 17.0 cores with the guard, for 15.3 and 17.6, and Kestrel 7.7 for 7.9.
The second run with the guard had 4 repeats, beside other work.

## Workers by the time in hand
Fewer workers wake less often. But in `uhd` 16% of routers' batches then waited over 16 ms, against 2.4%, in a run that stalled. So only the routers and receivers of hurried frames keep their spares.
The rule gives `every-camera`'s routers 8 workers for 13, and its receiver 5 for 10. It is milder than the trial for small routers, which keep two.

## What failed
| trial | result |
| --- | --- |
| Ordinary priority | It is never throttled. But it shed in three of five drills, and yields to other programs, which real-time priority is there to prevent. |
| Ordinary priority only while floating, so that no core fills with real-time work | `every-camera` at 320 with a burst, on a faster machine beside other work: 3 repeats as it is. 23 with gateways so, 43 with gateways always ordinary, and 736 with routers too. All three shed. |
| A stall watch that sleeps for 4 ms until the machine shows a sign of stalling | Kestrel took 9.21 cores with it and 8.80 without, and `every-camera` 24.6 and 24.4, on a host that stalled enough to keep it awake. With no gain shown, the drill's judge stays as it was. |

**The throttle is not mended.** With 25 cores in the nodes, some core still fills now and then, and a receiver's worker there skips a frame.
