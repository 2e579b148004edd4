# Sweeps of the wider families

## Why
A million simulated shows had missed three faults that a few hand-written drills found. The families were widened until they found those
by themselves, and then run on seeds that nobody had debugged with.

## Every large sweep
| build | seeds from | runs | failed | what failed |
| --- | --- | --- | --- | --- |
| `ed0b4b6`, before twins, leases, fallbacks and sound | 500,000 | 115,200 | 40 | Most were carried cameras that were shed under jitter. The rest are in [one-media-plane.md](one-media-plane.md), but for one burst of takes that overtook each other after an outage |
| `15ac510` | 1,000,001 | 147,400 | 14 | Below |

The second was meant to be 208,000 runs, and was cut short by its time limit: with twins and sound a run takes about 0.8 s of a core, not 0.2. It had
40,000 each of `gray` and `cold-takes`, 39,000 of `shared-cameras`, 20,000 of `gray-storm` and 8,400 of the other six.

| failures | seeds |
| --- | --- |
| A fallback was made after too few frames with no picture. Mended in `f8ab51f` ([fallback.md](fallback.md)) | `gray` 1028451, 1032232, 1035779; `gray-storm` 1015307, 1020296 |
| A carried camera that was not on air lost 1 to 7 frames | `shared-cameras` 1003524, 1009741, 1015380, 1029214, 1033434; `gray-storm` 1017501 |
| Press to cut was 0.5 and 4.7 ms over the limit | `gray` 1022991, 1009473 |
| Three frames repeated when a router died. It passes since `46f2c7a` | `single` 1007266 |

[failing-seeds](failing-seeds.md) says what became of these.

## A long route looked like loss
A receiver's report counts an interval's packets three intervals later, which is 262 ms at the least. When one direction of a route grew by more than that,
packets that were still on their way counted as lost, and the venue shed cameras. The count now waits for the slowest delay of late.
