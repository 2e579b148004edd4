# Slices

## Problem
A real camera delivers its frame over a period, and the gateway sent nothing until it was whole. On paths of 50 to 80 ms a test
signal was clean at about 79 ms, and a real camera needed 20 ms more. The aim was that it should add only 5.

That aim cannot be met against a test signal. A frame's last byte exists 20 ms after its capture, the second quickest path takes
65 ms with its jitter, and a router needs 4: the floor is 89 ms. All that can be won is the 6.7 ms in which a whole frame is sent.
The aim dates from when that took 15.

## Options
**Code each slice on its own.** A frame would be a run of small tables, each with its parity. This was priced and not built.
`code_risk --paths 2` gives the cost of a table of each size, at 1% loss:

| table | packets for each of data | tables lost of 3,000,000 when a path dies, with loss in runs of 4 |
| --- | --- | --- |
| a whole frame of 750 kB | 2.45 | 22 |
| a quarter, 190 kB | 2.75 | 92, and a frame has four |
| an eighth, 94 kB | 3.12 | 96, and a frame has eight |

So it costs more bytes and loses 17 to 35 times the frames. Twins would also have to agree on whether to slice, or their rows would
not combine, and the table, the request for missing rows and the relay would all change.

**Send the data early, and code the whole frame as before.** Chosen. A symbol of data has the same index whatever the table's
shape, so it can leave before the shape is known. It goes twice, by two paths to two routers, so any one failure leaves a whole copy.
At these delays only two paths are in time, and each had to carry a whole frame anyway. The parity follows when the frame is whole.
It is a quarter of the packets, so at the old peak rate it takes 1.7 ms, as the last of four coded slices would.

| `code_risk --paths 2`, frames lost of 3,000,000 | packets for each of data | a path dies: runs of 4 | runs of 30 | a router dies: runs of 4 | runs of 30 |
| --- | --- | --- | --- | --- | --- |
| 750 kB, whole | 2.45 | 22 | 17,353 | 0 | 13 |
| 750 kB, `--sliced` | 2.51 | 2 | 10,513 | 0 | 35 |
| 250 kB, whole | 2.77 | 38 | 27,390 | 0 | 561 |
| 250 kB, `--sliced` | 3.06 | 0 | 13,589 | 0 | 32 |

Twins pay more: 4.51 packets between them, against 2.36. Each sends both copies. With one copy each, a dead path would take both
whenever they disagreed on which paths are in time, and each judges that for itself. That has since been mended: see
[twins-keep-apart](twins-keep-apart.md), and [last-packet-out](last-packet-out.md) for the delay.

## Two pictures under one number
A slice cannot bear the picture's checksum. A version from the camera's SSRC and timestamp would not do: a main and a spare encoder
may share both. So a slice bears no version. A router holds it apart, by the gateway's session and a count of its scans, until a
packet of the same scan gives the size and checksum. The gateway sends such a packet only after comparing the slices that left
with the finished picture. If they differ it sends the picture whole, and if the picture never comes the slices lapse.

That also leaves the numbering of frames and the twins' rules as they were. The number on a slice is only a guess from the last
frame's, and a wrong guess costs bytes.

## Measured
`rtp_load --cameras 2 --outputs 2 --seconds 10 --delay-ms D` on an 8-core virtual machine: JPEG XS at 300 Mbit/s over RTP at both ends, 1% loss,
and the quickest path cut for 5 s. Before and after ran in turn. Figures are frames lost of 1,000, in each of three runs.

| delay | before | after | capture to last packet out, median |
| --- | --- | --- | --- |
| 92 ms | | 14, 7, 7 | 121 ms |
| 94 | 42, 44, 49 | 0, 0, 0 | 123 |
| 96 | | 0, 0, 0 | 125 |
| 98 | 12, 0, 0 | | 127 |
| 100 | 0, 0, 0 | | 129 |

So the clean delay fell from 98 or 100 ms to 94. That is 15 ms more than a test signal needs in the simulator, and 14 more than the
80 ms floor of `drills/quickest-paths.toml`. Earlier builds of the slices lost one frame in one run at 94. At 94 the gateway
sent 2.6 times the bytes, headers included, against 2.3, and used 0.39 of a core against 0.27 to 0.34.

In the simulator `drills/real-cameras.toml`, cut to 6 s, passed 200 seeds of 200 at 93 ms.
Cut to 4 s, it was clean in three seeds of four at 91 ms,
and repeated 7 to 12 frames of 1,600 at 90. A test signal was clean in three of four at 78.

## Wrong guesses
- The first build dropped the second path as soon as its way, the parity and the router's 4 ms no longer fitted. At 91 ms that cost
  80 repeats when the first was cut, though the second would have been in time. A scanned frame now keeps any path whose way alone fits.
- At that edge the plan made at a frame's start and the one made at its end could differ, and the frame was then sent again whole:
  3.2 to 3.7 times the bytes at 92 ms, live. The simulator's cameras are never late, so only the outside measurement showed it.
- Slices were dealt over the routers in turn in `duplicate` mode too, which left no router with a whole copy of a carried camera.
- The benchmark's cameras dropped a frame when they were held up, as a live output does. That hid everything else.
