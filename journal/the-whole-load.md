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
