# A LAN of 1.2 ms turned the standby off

**Found by** the match test on 48 machines, where it is the likely cause of every frame that one fault cost. With a LAN of 1.5 ms, a router that kept stalling cost about 100 repeats in 6 s,
and one death in five cost a frame or two. With no fault, standbys raised `camera_late`.

**Two causes.** `LanWatch` counted the LAN's own length as waiting, so such a hub was crowded for ever. And a standby on a crowded LAN made no copy, whether or not a receipt had come,
until the other replica's link went down. A router that runs for a moment between stalls keeps its link up.

**Fix.** The LAN's length is taken off the wait. A standby is held back only by a **jam**: waits of 5 ms or more, from every neighbour, for 60 ms on end.

**Tests.** `StandbyOnASlowLan.*`, `WatchingTheLan.*`, and `OneRouter.ThatIsSlow*`, which was a known bug.

## Three designs

The first let receipts alone decide. The second held a standby back while venues' packets queued at its own port too. They are the commits "Let receipts alone decide when a standby sends"
and "Try holding a standby back only while its own port is full". These are simulated repeats, one figure for each seed.

| one router keeps stalling, on a LAN with | 6.0.0 | receipts alone | a full port | **a jam** |
| --- | --- | --- | --- | --- |
| 1.5 ms of delay | 81, 41, 38 | 0 in three | 0 in six | 0 in six |
| 3 ms of jitter | 114, 83, 72 | 0 in three | 0 in six | 0 in six |
| 4 ms of delay that began 2 s before | 82, 60, 46, 89 | 0 in four | 2, 9, 0, 8 | 0 in four |
| 8 ms, likewise | 74, 88, 36, 67 | 0 in four | 0, 5, 1, 3 | 57, 55, 44, 81 |
| 8 ms of jitter | 143, 141, 148, 138 | 0 in four | 0 in four | 76, 36, 38, 46 |
| 16 ms of jitter | 160, 152, 177, 176 | 1, 0, 0, 0 | 26, 37, 13, 59 | 167, 110, 180, 163 |

In these scenes all three routers' ports are too small. Each figure is the sum of six seeds. The first six rows limit the way in for 4 s, under six outputs of 30 Mbit/s, which is 7,200 frames in all.

| each port, and its queue | 6.0.0 | receipts alone | a full port | **a jam** |
| --- | --- | --- | --- | --- |
| 165 Mbit/s, 5 ms | 11 | 13 | 12 | 42 |
| 165, 50 ms | 198 | 272 | 278 | 242 |
| 150, 5 ms | 64 | 153 | 119 | 160 |
| 150, 50 ms | 443 | 1,626 | 369 | 374 |
| 130, 5 ms | 279 | 526 | 351 | 528 |
| 130, 50 ms | 391 | 2,866 | 637 | 482 |
| the way out, a tenth short for 2 s | 228 | 228 in its one seed | not run | 263 |

Receipts alone were chosen at first, since three ports that are too small seemed to have no promise. They have: `TenthTooMuchOutOfEveryRouter` allows 99 repeats, and got 228.
That queue is at the neighbours' ports, where venues' packets do not wait, so the second design cannot see it either.

| a jam of | repeats in that scene, over six seeds |
| --- | --- |
| 10 ms for 100 ms | 518 |
| 10 ms for 40 ms, and renewed by any such wait | 382 |
| **5 ms for 60 ms** | 263 |
| 3 ms for 80 ms, and renewed in 40 | 214 |

**What it costs.** Behind queues of 5 ms, which are too shallow for a jam, ports that are all too small lose two to four times the frames.

**What is left.** Jitter of 8 ms or more at every router's port still passes for a jam, and so does a step of over 5 ms in the LAN's delay, for a few seconds. One router's fault then costs frames, as before.
`KnownBug.ALossyRouterCostsNoFrameWhereEveryRoutersPortHasHeavyJitter` shows it. A queue keeps its packets' order and jitter does not, which could tell them apart, but probes are too far apart to pass each other.

## Wrong guesses

- **That a queue on every venue's path, beside waits on the LAN, proves a full port.** A step in the LAN's delay looks just so, and so does heavy jitter.
- **That the LAN's length is half the quickest recent round trip.** A deep standing queue raises that too, which was about half of the first design's cost behind 50 ms. The length now grows by at most 1 ms a second.
- **That a port a tenth short has a deep queue.** Its waits swing between 0 and 18 ms.

A router that was stopped for 70 ms of every 100 had cost a few frames on real processes. Simulated, it cost none in six seeds of one hub and six of three, in 6.0.0 or with receipts alone. So it is not traced.
