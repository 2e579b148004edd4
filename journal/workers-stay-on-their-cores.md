# Workers stay on their cores

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

All runs are on quiet 32-core EPYC virtual machines without AVX-512, unless a wait for the host is given. Most had touched their memory first.

## The problem
Shows seemed to shed with a third of the cores idle. **They were not idle.** By the millisecond of the period, `every-camera`, `768-flows` and `uhd` each kept 29 or 30 of the 31 cores busy for half of it or more.
The means had left out the instruments, and included the time after shedding. Real-time throttling was logged once in a dozen runs, so it is not the usual cause.

But ordinary priority did the same work on 17.0 cores, where real-time priority took 20.0. Linux pushes a real-time thread to another core whenever a more urgent one wakes on its own.
A drill's stall watch does that on each core every millisecond, and so do control threads and playout. The worker then starts again on cold caches.

## Options
One run for each figure, of 4 s. The link layer is left out.

| | `every-camera` at 200: cores | moves a second | Kestrel: cores | moves |
| --- | --- | --- | --- | --- |
| as it was | 18.9 | 30,200 | 8.83 | 21,000 |
| **a worker keeps to its core for each turn** | 17.0, 17.3 | 8,000 | 8.40 | 10,400 |
| workers at ordinary priority | 17.2 | 5,700 | 8.11, and failed check 4 | 8,800 |
| as it was, with no stall watch | 16.0 | 6,300 | 8.01 | 6,700 |
| ordinary priority, with no stall watch | 15.3 | 1,900 | | |

**So most of this cost is the drill's own,** and a show on air gains less. The anchor was not timed without the watch on a quiet host.
A watch of lower priority would miss the stalls of busy cores, and ordinary priority lets other programs make frames late.
The anchor that was kept drops only after 50 µs of a turn, to spare short turns its four system calls. It leaves about 11,500 moves, and was not timed beside the trial's.

A first attempt at this table was lost: the cores waited for their host for 1,400 s, and nearly every run failed.

## A slower start
At 280 Mbit/s, `every-camera` shed as it came up, and then ran clean. A nearly full machine cannot catch up with the cost of memory's first use.
Carried cameras now set in at 4 Gbit/s a second, not 12. It then came up clean, in one run, and takes a second longer.

## Everything together, in turn
With [the FFT](parity-by-fft.md) and [even dealing](dealing-frames-evenly.md): bdda7323 against 87ac541e, for 4 or 5 s. All passed. The host's waits were 0.5, 10 and 6 s a round.

| cores | before | after |
| --- | --- | --- |
| `every-camera` at 200 | 21.3, 22.8, 22.2 | 18.9, 19.6, 19.0 |
| Kestrel | 10.0, 10.8, 10.8 | 9.3, 9.8, 10.2 |

One run each, of bdda7323 or the trial just before it:

| drill | cores | result |
| --- | --- | --- |
| `every-camera` at 300, for 5 s (trial) | 25.3 | passed |
| at 300, whole | 24.2 | came up clean, and **shed** at 15 s; 4 repeats |
| at 260, for 22 s | 23.2 | **shed** in the burst of takes; 16 repeats |
| `768-flows` at 150, for 14 s (trial, no anchor) | 18.7 | passed |
| at 175, for 20 s | 18.4 | **shed** as the jitter began; the host's wait was 10 s |
| `kestrel`, whole | 8.7 | passed |
| `long-haul`, whole | 11.7 | passed |
| `quickest-paths` at 80 ms, for 12 s and whole | 2.2 | both passed |
| `many-matches`, for 8 s | 22.1 | passed |
| `uhd`, for 8 s | 24.2 | **398 repeats**, amid stalls |
| `busy-hosts`, for 8 s | 23.9 | **217 repeats**, amid stalls. Its receivers take 7 cores, and were not profiled |

## Tried, and not kept
| trial | figures |
| --- | --- |
| Scattered packets stay sealed | `768-flows` at 150 shed, where it passed without. |
| The layer writes scattered packets past the cache | 2.48 cores in the layer, for 2.57. |
| Large frames are pushed from the quickest path alone | `uhd`'s routers took 13.6 cores for 15.5, with 909 repeats for 1,629 in one pair, and 507 for 533 in another. It still failed, and [a cut path needs the others](large-frames.md). |
| Gateways lend no pages | 10.98 cores for 10.86, and 2.75 for 2.63 in Kestrel. |
| Huge pages for the heap | Kestrel took 8.73 cores for 8.81. |

Slices now wait in a hash table. The sorted one had 1.06 cores of `uhd`'s profile, but the routers' total did not fall.

## What stands in the way
In the jitter of `768-flows` at 170, routers take 18.5 cores: the kernel 6.5, the cipher 2.4, the layer's scattering 3, and the rest is bookkeeping for each single packet.
In `uhd` they take 16.5: the kernel has half, and the cipher 3.3, since every holder opens every slice. Dropping a surplus copy unread is still not built.
