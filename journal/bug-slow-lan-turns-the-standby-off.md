# A LAN of 1.2 ms turned the standby off

**Found by** the match test on 48 machines, where it is the likely cause of every frame that one fault cost. With a LAN of 1.5 ms, a router that kept stalling cost about 100 repeats in 6 s,
and one death in five cost a frame or two. With no fault, standbys raised `camera_late`.

**Two causes.** `LanWatch` counted the LAN's own length as waiting, so such a hub was crowded for ever. And a standby on a crowded LAN made no copy, whether or not a receipt had come,
until the other replica's link went down. A router that runs for a moment between stalls keeps its link up.

**Fix.** The LAN's length is taken off the wait, and crowding no longer holds a standby back. Only a worker that is itself over 5 ms behind still puts second copies off.

**Tests.** `StandbyOnASlowLan.*`, `WatchingTheLan.ALongLan*`, and `OneRouter.ThatIsSlow*`, which was a known bug.

## Options

The second design holds a standby back while venues' packets queue at its own port too, which looked like proof. It is the commit "Try holding a standby back only while its own port is full".
These are simulated repeats, one figure for each seed.

| one router keeps stalling, on a LAN with | 6.0.0 | **receipts alone** | held back at a full port |
| --- | --- | --- | --- |
| 1.5 ms of delay | 81, 41, 38 | 0, 0, 0 | 0 in six |
| 4 ms | 82, 60, 46, 89 | 0 in four | 2, 9, 0, 8 |
| 8 ms | 74, 88, 36, 67 | 0 in four | 0, 5, 1, 3 |
| 8 ms of jitter | 143, 141, 148, 138 | 0 in four | 0 in four |
| 16 ms of jitter | 160, 152, 177, 176 | 1, 0, 0, 0 | 26, 37, 13, 59 |

**What it costs.** In these scenes all three routers' ports are limited for 4 s, under six outputs of 30 Mbit/s. Each figure is the sum of six seeds, which have 7,200 frames in that time.

| each port, and its queue | 6.0.0 | **receipts alone** | and the LAN's length left in | held back at a full port |
| --- | --- | --- | --- | --- |
| 165 Mbit/s, 5 ms | 11 | 13 | 16 | 12 |
| 165, 50 ms | 198 | 272 | 214 | 278 |
| 150, 5 ms | 64 | 153 | 149 | 119 |
| 150, 50 ms | 443 | 1,626 | 778 | 369 |
| 130, 5 ms | 279 | 526 | 511 | 351 |
| 130, 50 ms | 391 | 2,866 | 1,563 | 637 |

From 180 Mbit/s up, two seeds of each were no worse than before. So a hub whose every port is a fifth or more too small now loses up to seven times the frames, above all behind deep queues.
That was accepted, since one fault must cost nothing, and three ports that are too small have no such promise.

## Wrong guesses

- **That a queue on every venue's path, beside waits on the LAN, proves a full port.** A step in the LAN's delay looks just so, and so does heavy jitter.
- **That taking the length off was free.** It is half the quickest recent round trip, which a deep standing queue raises too. That is about half of the cost behind 50 ms.

A router that was stopped for 70 ms of every 100 had cost a few frames on real processes. It cost none in six seeds of one hub and six of three, before or after this, so it is not traced.
