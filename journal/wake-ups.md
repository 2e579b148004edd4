# Where the cores went

## Problem
With one coded copy for each hub, Kestrel's nodes took 13.2 cores, and the aim is 12. `every-camera.toml` is five times
that traffic. All runs are on a shared 32-core EPYC (Zen 5) virtual machine, single runs of 12 s unless stated, so a
difference under about 0.3 cores means nothing.

## Steps
| change | cores of the nodes | |
| --- | --- | --- |
| start (686f500) | 13.2 | sealing 12%, switching threads 10%, opening 8%, making frames 7% |
| prefetch symbols before sealing; gather a worker's events for 0.4 ms (4d8a728) | 13.5 | sealing fell to 6%, but switching threads rose to 13% |
| write captured frames past the cache | 13.4 | making frames fell from 7% to 4% |
| gather for 1 ms, and 3 ms on a venue's control thread; let batches run 2 ms ahead; prefetch where packets are opened to (8f386c9) | 11.4 | wake-ups fell from 61,000 a second to 43,000 |

The second step gained nothing in an alternating run of three each on a Zen 3 machine either.

## Wrong guesses
- **That the cost was in the bytes.** At 0.5 Mbit/s the same show still took 2.3 cores. Counting showed 35 to 55 us for each
  wake-up on this machine, as much as forty packets. Gathering for 0.4 ms only swapped a wake-up by a packet for one by a timer.
  It pays once the sleep is long enough to cover several.
- **That one real-time priority was enough.** With every core busy, a receiver that had 10 ms to hand on a frame waited behind
  a venue that had 100 ms in hand, and a take behind both. Threads were put in order of their slack (5bc8e01), until [two ranks did better](ten-times.md). In
  `every-camera.toml` on a full machine, press to cut at p99 went from 283 ms to between 51 and 79.
- **That a path which seems down should get nothing.** On one path with loss in runs, a few lost probes stopped the pictures, and
  cost 1 or 2 frames in 500. When no path seems up, the sender now carries on blind: none lost in three runs of 1,000.

## Why `every-camera.toml` does not fit here
It moves 125 Gbit/s through venues, emulator and routers, which is 10.6 million packets a second at each of the three. At full
rate they took 8.9, 8.8 and 10.7 cores, and the receiver 1.4: 30 of 32. Beyond about 24 busy cores this machine's host
starts to stop them, 400 to 700 times in a 30 s run, for up to 300 ms. The emulator then runs late, the venues rightly take that for
full paths and shed carried cameras, and the drill fails check 7. At 180 Mbit/s it passes, on 21 cores.

| share of the nodes' time at full rate | |
| --- | --- |
| AES-GCM, opening and sealing | 18% |
| the kernel's copies, and its zeroing of new pages | 14% |
| Reed-Solomon | 9% |
| switching and waking threads | 8% |
| waiting on memory at each packet's header and slot | 8% |
| making and checking test frames | 4% |

The rest is spread thinly, most of it in the kernel's UDP. What would help most is not opening the packets of a camera that
nobody airs: a holder could keep them sealed, in the buffers that the kernel filled. That might save a third of the routers'
time. It was not built, since a forged packet could then take the place of a real one. Debian's ISA-L 2.30 also lacks the GFNI code of 2.31.

On a Zen 3 machine, which has no AVX-512, Kestrel at 4d8a728 took 22 cores and failed three runs of three at full rate, with the
emulator's four threads saturated. Busy nodes and the emulator have had more threads since. That run has not been repeated.
