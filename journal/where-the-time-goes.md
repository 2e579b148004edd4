# Where the time goes

The main job is `drills/every-camera.toml`: 192 cameras at 300 Mbit/s into one hub, for 30 s. It runs in real time, so its cost is cores, and its time is a frame's age.

```sh
bench/where_time_goes.py build/framelock drills/every-camera.toml
```

Every run here is on a quiet 32-core virtual EPYC (Milan), which has no AVX-512. All the nodes ran on it. **It cannot carry the job at full rate**, so the last column is at two thirds.
Each column is one run, and the others follow below.

| | 5.0.0, 300 Mbit/s | 6.0.0, 300 | 6.0.0, 200 |
| --- | --- | --- | --- |
| result | sheds | sheds | **passes** |
| share of the bytes that were sent | 54% | 62% | all |
| cores of all nodes, and the link layer's | 21.1 and 1.7 | 22.9 and 1.7 | 21.2 and 1.6 |
| the limit, for what was sent | 4.8 | 5.6 | 6.0 |
| **ms from capture**: half, 90%, 99%, last | | | |
| until a frame had left a router (due at 200) | 103, 118, 176, 198 | 104, 119, 177, 199 | 102, 116, 182, 198 |
| until it was handed on (due at 210) | 210, 210, 211, 212 | 210, 210, 211, 218 | 210, 210, 211, 211 |
| press to cut: half, 99%, last | 42, 273, 295 | 42, 271, 293 | 37, 55, 56 |
| **cores**: own code, kernel, waiting for a core, asleep | | | |
| gateways' workers | 5.8, 4.7, 1.7, 11.8 | 6.3, 5.8, 2.4, 9.5 | 7.5, 4.4, 1.0, 3.0 |
| routers' workers | 5.6, 4.5, 2.5, 26.4 | 4.9, 5.2, 3.6, 25.3 | 4.6, 4.6, 0.9, 16.9 |
| the receiver's workers | 1.2, 0.4, 0.1, 8.3 | 0.9, 0.5, 0.1, 8.4 | 0.6, 0.4, 0.1, 4.9 |
| control threads | 0.5, 0.2, 0.6, 11.7 | 0.5, 0.3, 0.1, 12.1 | 0.4, 0.2, 0.1, 12.3 |
| **% busy**: half of the workers, 90%, the last | | | |
| gateways' | 45, 50, 50 | 52, 56, 56 | 75, 75, 76 |
| routers' | 27, 27, 31 | 27, 27, 31 | 34, 37, 39 |

The kernel's time is sending and receiving. A thread that is asleep waits for its next packet or period. No worker touches a disk.

**The limit** is 9 cores for the whole job. It is reasoned, from single passes over a packet that were timed on a Xeon with AVX-512: 230 ns to seal or open, 90 to lend pages, 200 to read, 125 to store and 100 for parity.
It has today's control threads, and no bookkeeping. This EPYC's own limit is higher, and was not measured. A frame's limit is its slowest path and its pace, about 100 ms, and half of the frames are at it.

**The tail.** No worker is last: they are equally busy. The slowest 1% of frames are presumably those after a cut, which cannot leave before the take. The slow cuts at 300 are takes of cameras that were shed.

## One run with AVX-512
On a 32-core virtual EPYC that has it, `every-camera` at 300 Mbit/s **failed too**, on 23.1 cores: gateways 10.5, routers 11.1 and the receiver 1.5. It sent 1.96 times the cameras' bytes, so little stayed shed.
Routers shed as it came up, for 10 s, and again at 17 s, with workers 39 to 65 ms behind. It had 3 repeats, stalls touched 46 frames, and cuts took 266 ms at p99.
Routers' workers were 31 to 35% busy, and waited for 3.5 cores. So here they lag with cores idle. That is not traced, and 5.0.0 was not run beside it.

## Why it fails with a third of the cores idle
The idle cores are the effect. Nodes shed until the rest fits, and each try to take more back overloads them again. At rates that fit, the cost grows in a straight line:

| Mbit/s | gateways | routers | all nodes | result |
| --- | --- | --- | --- | --- |
| 200 | 11.7 | 8.4 | 21.2 | passes |
| 230 | 12.8 | 9.8 | 23.9 | nothing shed, 6 repeats |
| 240 | 13.4 | 10.0 | 24.7 | nothing shed, a skipped frame and slow cuts |
| 300, by that line | 16 | 12 | 30, and 2 for the layer | |

## What stands in the way
The machine is busy, so each thread needs less to do. These are `perf`'s shares of all 32 cores, at 200 Mbit/s:

| idle | parity | the kernel's copy to the reader | switching threads | keeping sealed shares | filling the ring |
| --- | --- | --- | --- | --- | --- |
| 21% | 7.5% | 5.0% | 4.6% | 2.9% | 2.5% |

No other named function has over 1.1%. Over two fifths of the samples lie outside the first 32 entries, and the cipher must be among those, since its library has no symbols for this processor.
It is probably the largest item. Debian 12's ipsec-mb has wide AES instructions only for AVX-512, though this processor has them for AVX2.

## Against 5.0.0, in turn
6.0.0 is 9f881e6f here. In the other sections it is that build as it stood a little earlier. The machine's cores waited for their host for about 1 s in each round, and for 8 s in 5.0.0's third.

| drill | build | gateways' cores | routers' | all nodes' | result |
| --- | --- | --- | --- | --- | --- |
| `every-camera` at 200 Mbit/s, 22 s | 5.0.0 | 10.1, 11.1, 12.0 | 9.1, 10.0, 10.8 | 20.4, 22.4, 24.2 | all lost carried frames, and two had slow cuts. The first sent a tenth less |
| | 6.0.0 | 12.1, 11.9, 12.1 | 9.0, 8.9, 9.1 | 22.2, 21.9, 22.3 | **all passed** |
| `kestrel` | 5.0.0 | 2.5, 2.6, 2.8 | 4.6, 4.8, 5.2 | 9.1, 9.4, 10.1 | all passed |
| | 6.0.0 | 2.3, 2.4, 2.3 | 4.4, 4.6, 4.4 | 8.4, 8.9, 8.4 | all passed |

So Kestrel takes 0.90 of the cores, where the aim was 0.75. `every-camera` passes because it starts well. It is no cheaper on this processor: routers gained, and gateways did not.

## Every other full-size run
"First" is [overload-by-slack](overload-by-slack.md)'s first form, with no change to the data plane. A star marks 22 s in place of 30.

| drill, Mbit/s | build | nodes' cores | result |
| --- | --- | --- | --- |
| `every-camera`, 300 | 5.0.0 | 21.1, 22.1 | both shed; no repeat |
| | first | 22.7, 23.0, 22.5 | all shed; 35, 9 and 3 repeats |
| | 6.0.0 | 22.9 | shed; 5 repeats |
| `every-camera`, 200 | 6.0.0 | 21.2, 21.3\* | both passed |
| `768-flows`, 200 | first | 20.9 | shed from the start |
| `768-flows`, 150 | 6.0.0 | 17.8 | routers shed for a moment as the jitter began; no repeat |
| `768-flows`, 110, for 20 s | 6.0.0 | 13.5 | passed |
| `uhd`, 1,500 | first; 6.0.0 | 25.3; 24.9 | 4,561 repeats; 3,165. Routers' workers waited for 6.5 cores |
| `uhd`, 900 | 6.0.0 | 15.0 | 12 repeats |
| `long-haul`, 300 | first; 6.0.0 with 5 workers at the larger gateway; with 8 | 13.0; 12.1; 12.2 | a gateway shed while one fibre was cut; 108, 39 and 69 repeats |

`long-haul` alone fails with cores to spare. Its frames have no slack, and one fibre probably needs more parity than two. A hash deals each period's frames to the workers, so one may get half as many again as the mean.
Dealing them evenly is the next thing to try.
