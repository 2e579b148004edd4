# Cutting on the frame that was seen

## The problem

A take can land on the frame that was on screen only if that frame reaches the director, and the take reaches a router,
before the frame's tick closes. With venues 80 ms away, a 200 ms delay and a 30 ms lead, 90 ms are left for everything
else: making proxies, gathering them into instants, decoding, drawing, and the frame's own 20 ms on screen.

All figures are from `bench/console.js`: headless Chromium with no GPU, 24 test cards of 7 kB, 4 paths of 80 ms with 5 ms
of jitter and 0.5% loss. The 32-core virtual machine was shared and busy, so each run gives its load average.

## Decoding in the browser

The first console (9df3d4f) made a Blob of each tile for `createImageBitmap`. It looked right in a screenshot, and
landed 0 takes of 40 on their frame: they moved by 11 frames at the median, and pictures were 363 ms old. The guess was
that software drawing was too slow. A profile showed `drawImage` under 1% of the page's thread, and making Blobs about half:
each one is a trip to another of the browser's processes. On loopback, one after the other:

| decoder | instants drawn a second | capture to drawing, p50 and p99 |
| --- | --- | --- |
| `createImageBitmap` of a Blob | 21 | 259, 335 ms |
| `ImageDecoder` | 47 | 37, 55 ms |

So the console needs `ImageDecoder` (541583c). Two instants sometimes become ready within one refresh of the screen, and
the second now waits for the next refresh. That, an opaque canvas, CSS containment and turning off smoothing were each
run once. All gave 47 to 50 instants a second, as did two runs of the same code, so none was shown to matter. Only the
waiting was kept, since without it a frame is certainly lost whenever that happens.

## How long to wait for a tile

Tiles must show one instant, and a missing one must drag no other. Two simple rules were ruled out by arithmetic, and not
built. Waiting for every tile lets one dead camera freeze the wall. A fixed proxy delay must cover the slowest encoder
and path of the whole show, and that comes out of the 90 ms on every take.

The wall sends an instant the moment that it is whole, and gives each camera a deadline of its own: its usual age plus
30 ms. The usual age follows the quickest tiles down at once, and creeps up by 1% of the time that they stay slow. Taken
alone, that would blank a venue for seconds when its quickest path failed, so the deadline is never under the slowest
usual path. In `tests/door/wall_test.cpp`, where instants usually go out at 60 ms:

| one camera's tiles | the other's go out at | its own |
| --- | --- | --- |
| take 85 ms, on the slowest path | 85 ms | none is missing |
| stop | 110 ms at worst, then 20 ms | missing |
| take 210 ms for 2 s | 111 ms at worst | missing, and back at once |
| take 140 ms from then on | 140 ms | back within 6 s |

## Every run

| survives | operator | delay | on the frame | most moved | frames drawn | capture to drawing, p50 and p99 | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a router | home hub | 200 ms, with Blobs | 0 of 40 | 19 | 43% | 363, 526 ms | 33 |
| a router | home hub | 200 ms | 100 of 100 | 0 | 99.7% | 117, 145 ms | 114 |
| a router | home hub | 200 ms | 199 of 200 | 1 | 98.4% | 118, 166 ms | 15 |
| a hub | another hub | 340 ms | 0 of 40 | 5 | 100% | 110, 130 ms | 54 |
| a hub | another hub | 420 ms | 37 of 100 | 21 | 92.7% | 131, 538 ms | 207 |
| a hub | another hub | 440 ms | 63 of 100 | 20 | 92.9% | 131, 437 ms | 207 |
| a hub | another hub | 440 ms | 94 of 100 | 1 | 99.4% | 116, 161 ms | 44 |
| a hub | another hub | 460 ms | 100 of 100 | 0 | 99.97% | 111, 135 ms | 21 |

The two runs at a load of 207 ran side by side. With 59 more viewers on the machine, Chromium drew 99.2% and 97.3% of
frames in two runs, while the slowest of the 59 got every instant.

## The figure that the console shows

It first allowed 40 ms for handling, and the lead that the show file's usual delays give. That said 402 ms for three
hubs, where 460 ms is needed. Pictures are 50 to 85 ms older than their path at p99, and the lead in force is about 20 ms
longer than the usual one. With 70 ms and the lead in force, the console says 200 ms for one hub and 453 ms for three.
