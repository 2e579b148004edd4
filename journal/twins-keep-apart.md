# Twins that slice keep apart

## Problem
Twin gateways each sent every [slice](slices.md) twice: 4.5 packets for each of data, against 2.36 for whole frames. One copy from each is enough, if the two
never share a path or a router. But each twin measures the paths for itself, and decides for itself whether to slice.

## Options
Only the last was built.

| | why not |
| --- | --- |
| The first twin takes the quickest path, and the second the next. | They meet on one path whenever two are nearly equal. |
| The first takes the lowest number that is in time, and the second the highest. | They meet when the second and third paths are nearly equal. |
| Each says which path it takes, through the routers. | A handshake for each change, and a round trip in which they may be wrong. |
| The second sends sums of pairs of slices. | It needs no agreement, but routers would need a second code. |
| **The show file shares out the paths.** | Chosen. Both have the same file, so they cannot disagree. A wrong file costs bytes, and no protection. |

Paths are ranked by their usual delays, and each twin owns every other one. Routers take slices in turn, with the second twin one ahead.

The catch is a twin that does not slice while the other does. If it spread its 28 rows over both paths, the death of the slicer's path would leave 14. So
twins keep apart for whole frames too, whenever the show file says that slices are within half a period of being needed. A twin that has none of its own
paths in time, and two of the other's, sends what a lone gateway would.

## Measured
Each twin is then one path's half of a lone gateway, and the worst failure has the same risk. By `code_risk --paths 2 --sliced`, for 750 kB at 1% loss, frames lost in a million:

| | packets for each of data | a path or twin dies: runs of 4 | of 30 | a router dies: runs of 4 | of 30 |
| --- | --- | --- | --- | --- | --- |
| one gateway | 2.51 | 1 | 3,522 | 0 | 11 |
| twins | 2.51 | 1 | 3,522 | 0 | 946 |

Before, two copies outlived a path or a router, so twins were safer there than one gateway. They no longer are.

In the simulator, `real-cameras.toml` was given twins and two outputs, and in 9 s lost each of its two quickest paths, a twin at each venue, and a router.
No run had a repeat. Bytes, as a multiple of those needed:

| delay, ms | 91 | 93 | 98 | 101 | 104 | 110 | 116 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 5.01 | 4.85 | 4.98 | 4.21 | 3.21 | 3.20 | 2.93 |
| now | 3.00 | 2.86 | 2.98 | 2.92 | 2.84 | 2.85 | 2.85 |

Live at 93 ms on 8 cores, the same drill is not always clean. Seven runs had 4, 2, 0, 0, 2, 0 and 0 repeats of about 900, on 2.9 times the bytes. All were
80 ms after the quickest path came back, and the cause was not found. Six runs of b4eebdc, in turn with them, had 4, 3, 7, 1, 4 and 4 on 4.9 times, many at that same moment.

Slices stop at about 102 ms. Whole frames were clean from 98 or 100, but with nothing in hand, and there slices now cost 6% more packets for 5 ms of slack.

## When a twin sends more, at 4.0.0

A gateway sends all the rows of a camera whenever its twin cannot be counted on: the routers do not hear the twin, or hear it
far worse, or it has shed that camera, loses its packets, hears it late or has other packets. It learns of a dead twin in about
100 ms and a round trip. It then adds a few rows to each frame that is still
on its way. Until then a frame rests on one twin's rows alone: at 0.5% loss, under 3 such frames in 100,000 need a resend.
A path or router that fails within that time can cost a few frames.

### At a short delay

When frames must leave in [slices](../docs/internals/media.md#slices), twins **keep apart**. The paths are ranked by their usual delays in the show file.
The first gateway takes the quickest, the third and so on, and its twin takes the others. Each sends every slice once, so a dead path
leaves one twin's whole frame. Plan for about 3.3 times the cameras' rate.

Keep those usual delays true to within half a period, and in the right order. If they are not, the show is as safe, but costs more:

| the show file | the twins | bytes |
| --- | --- | --- |
| gives one twin both of the paths that are really in time | The other sends what a lone gateway would. | about 5 times |
| leaves time in hand that the real paths do not | Each sends what a lone gateway would. | about 6.5 times |
