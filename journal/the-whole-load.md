# Carrying the brief's whole load

The main job is `drills/every-camera.toml`: 192 cameras at 300 Mbit/s into one hub. [where-the-time-goes](where-the-time-goes.md) has 6.0.0's table, and how the limit of 9 cores was reasoned.
All runs here are on fresh 32-core virtual EPYCs without AVX-512, with `kernel.sched_rt_runtime_us` at 950000, unless they say otherwise. All nodes ran on the one machine.

## Before: 6bff37af
`bench/where_time_goes.py`, one run each. The cores waited 1.4 s for their host.

| | `kestrel` | `every-camera`, for 23 s |
| --- | --- | --- |
| result | passed | **shed**: 1.42 times the cameras' bytes went, of about 2.15, and 11 frames repeated |
| nodes' cores; the limit | 8.3; 4.4 | 22.5; 9 for the whole job |
| ms from capture until a frame had left a router: half, 90%, 99%, last | 102, 115, 184, 199 | 104, 121, 185, 200 |
| press to cut: half, 99%, last | 141, 351, 369 | 41, 268, 296 |
| **cores**: own code, kernel, waiting for a core, asleep | | |
| gateways' workers | 1.3, 0.8, 0.2, 13.7 | 8.4, 3.7, 2.5, 9.4 |
| routers' workers | 2.4, 2.1, 0.5, 30.0 | 5.2, 5.1, 3.8, 24.9 |
| receivers' workers | 1.0, 0.5, 0.1, 12.4 | 0.9, 0.5, 0.1, 8.4 |
| control threads | 0.8, 0.6, 0.1, 22.5 | 0.6, 0.3, 0.1, 12.1 |
| % busy of half, 90% and the last: gateways' workers; routers' | 14, 19, 19; 13, 18, 19 | 52, 55, 55; 27, 28, 32 |

No worker is last, and none touches a disk. At the full rate the machine is busy, so each thread needs less to do, and the shedder gives up far more than does not fit.

In turn with 6.0.0, three runs each. The host's wait was 1.7 to 2.8 s for each round of five drills.

| drill | 6.0.0: cores | result | 6bff37af: cores | result |
| --- | --- | --- | --- | --- |
| `kestrel` | 8.45, 8.40, 8.30 | all passed | 8.27, 8.34, 8.41 | all passed |
| `every-camera`, 23 s | 22.8, 19.8, 24.7 | all shed; 47, 57 and 21 repeats | 22.5, 16.3, 22.4 | all shed; 34, 40, 16 |
| `long-haul`, 22 s | 11.4, 11.6, 12.5 | 7, 4 and 5 repeats | 13.0, 12.2, 13.3 | **35, 52, 37, and all shed** |
| `768-flows` at 200, 14 s | 20.7, 20.0, 21.8 | all shed; 0, 6, 15 | 21.0, 21.0, 21.5 | all shed; 0, 0, 3 |
| `many-matches`, 10 s | 22.0, 21.3, 22.1 | all passed | 22.1, 22.8, 22.4 | all passed |

So the fixes between the two cost nothing in Kestrel, about 3% in `many-matches`, and made `long-haul` worse.

## After: 6b2cdfed
The same table, of one run of 15 s, which ends before the burst of takes. Kestrel's was not made again.

| | `every-camera` |
| --- | --- |
| result | **passed**, with 2.15 times the bytes |
| nodes' cores, and the link layer's; the limit | 24.1 and 1.5; 9 |
| ms from capture until a frame had left a router: half, 90%, 99%, last | 103, 118, 176, 199 |
| press to cut: half, 99%, last | 44, 53, 53 |
| gateways' 24 workers: cores in own code, kernel, waiting for a core, asleep | 8.5, 4.2, 2.9, 8.3 |
| routers' 24 | 5.3, 5.3, 3.6, 9.8 |
| the receiver's 5 | 1.0, 0.2, 0.0, 3.7 |
| control threads | 0.4, 0.2, 0.1, 12.3 |
| % busy of half, 90% and the last: gateways' workers; routers' | 53, 54, 54; 44, 47, 50 |

Every run of that build on a quiet host, which waited under 4 s for each round of two or three drills. Drills are whole, unless a time is given.

| drill | cores | results |
| --- | --- | --- |
| `kestrel`, in turn with 6.0.0's 8.47, 8.08 and 8.53 | 6.92, 6.77, 7.18 | all passed, with cuts of 348, 351 and 348 ms for 353, 350 and 350. The third left a path out at 35 s |
| the same, just after the host had calmed | 6.71 | passed |
| `every-camera` | 23.5 | **70 repeats**, in the burst of takes. Nothing was shed, and cuts took 56 ms |
| at 270; at 260 | 22.6; 22.5 | **8 repeats; 1**, at the burst |
| at 300 and at 260, for 8 s, with a router's death and no other event | 24.1; 21.3 | both passed |
| at 360, for 8 s | 24.9 | sent 74% of the bytes, with **3 repeats and a skipped frame** |
| `768-flows` at 200 | 19.1, 19.2, 20.0 | two passed, though in the first one gateway left the jittery path out as the jitter ended. The third **failed checks 1, 6 and 7** in the jitter, with 4 repeats |
| `long-haul` | 9.45, 9.34, 9.46 | all passed |
| `quickest-paths`, for 10 s | 2.0 | passed |
| `busy-hosts` | 11.2, 11.8, 11.1 | two passed, and one **failed check 4**, with no repeat |
| `many-matches` | 17.6, 17.6, 19.0 | **13, 13 and 42 repeats.** In the two that were read, they were of an output that a file adds. 6.0.0 fails there too, on 23.7 cores |
| `uhd` | 22.4 | **423 repeats** |

Thirteen more runs met hosts that waited 39 to 548 s a round, and all failed, 6.0.0's Kestrel among them.

Two slightly earlier builds ran mostly on stalling hosts. With no steal, these passed: `quickest-paths`, `overload`, `768-flows` at 180, `many-matches` for 10 s, and two of four starts of `busy-hosts`.
`every-camera` at 280 and `long-haul` each had 1 repeat, and `busy-hosts`' other starts missed a copy or had 4 repeats. `jitter-amid-cuts` passed amid stalls, and `uhd` had 572 and 644 repeats amid them.

## What each change gained
| change | by itself |
| --- | --- |
| [Home cores](home-cores.md) | 12 to 21% of the cores in three drills, and nothing on a full machine |
| Fewer workers, in the same entry | 2 to 19% |
| [Parity by FFT](parity-by-fft.md) | an eighth of the gateways' cores |
| [Cheaper packets](cheaper-packets.md) | a few percent. In `768-flows`, most of it is in the drill's link layer, and not in the product |
| [The new judge](shedding-what-does-not-fit.md) | `every-camera` is no longer shed as it comes up |
| [An outage is not usual loss](bug-outage-passes-for-usual-loss.md) | this was `long-haul`'s failure |
| [Standbys and twins](a-standby-with-little-slack.md), [one copy pushed](pushing-one-copy.md) | a quarter of `busy-hosts`' cores, and a fifth of `uhd`'s routers' |
| [Even dealing](dealing-frames-evenly.md) | not proved |

## What stands in the way
- **`every-camera` is 2.7 times its limit, and fills the machine.** The burst adds about 0.6 cores of control and 0.5 of workers, measured at half the rate. But it also costs a repeat at 260, with cores to spare, and that is not traced.
  Gateways spend 27% in the cipher, 27% in sending and 19% in parity. All follow from twice the data, which is what rides out a sudden loss of a fifth.
- **The kernel's throttle** still skips a frame when the machine is overrun.
- **A file takes seconds to reach 60 nodes on a busy machine.** In one stalling run of `many-matches`, each of its two changes took 3 to 5 s, where the drill allows 2. Why is not traced.
- **`busy-hosts` misses one copy of its first frame,** in about one run of three. No viewer sees it. [Starting later](bug-a-drill-begins-too-soon.md) did not cure it.
- **`uhd`'s** routers take 12 cores in half of each period. Its receivers take 2 to 5, and nobody knows why that varies.
- The controllers were not merged into one, and surplus copies are still read. `ten-times` sends 7 times the bytes when calm, and was not run live.
- Two tests of policers pass or fail by their seed, before and after. `Lines.APolicerBelowTheUsualRateGetsFewerBytes` fails 6 or 7 seeds of 16.
- `simulate lines --seed 770014` now fails check 7, and did not before.
