# From capture to the last packet out

## Problem
With a real camera on paths of 50 to 80 ms, the show was clean at a delay of 94 ms, where the simulator was clean at 91 and the floor is 89. A frame's last
packet left the receiver 123 ms after its capture. That is the delay, a window of 10 ms, and 19 ms in which the output is paced.

## The 19 ms cannot be won
The output's last packet is not needed until a period after its first. So slices could pass straight through, and the last packet would leave at about
95 ms. But the first would then leave before the frame's end had reached the hub. An RTP packet cannot be called back,
and each says whether its frame is a repeat. If the rest never came, the frame would be neither whole nor a marked repeat, and a decoder that conceals
the loss would show two instants. That breaks the first promise. It would not be rare: a camera is in mid-frame for 96% of the time, so nearly
every pulled cable and every outage would tear one. So the first packet waits for the whole frame. This was not built.

The output could be quicker. ST 2110-21 lets a wide sender run at 1.1 times its mean rate, which would end a frame of 526 packets after 17.7 ms, not 19.2.
But a decoder reads at the picture's own rate, so it would show nothing sooner, and would have to hold 11% of a frame, not 4%. The sender would also have
no rate left with which to [catch up](rtp-pacing.md). This was not built either.

## The gateway lost 3 ms
A trace gave the time from capture until the gateway had sent the last of a frame's parity. Slices wake a worker every millisecond, so its wakes were
[moderated](fewer-turns.md), and the finished frame waited with them. The simulator's cameras scan on the worker's own timers, which are never held.
That is why it was 3 ms better than a live run.

| two runs of each, in turn, on three cores of a busy machine | median, ms | p90 | p99 | lost of 1,000 at 92 ms |
| --- | --- | --- | --- | --- |
| before | 21.4, 21.5 | 24.0, 24.1 | 24.7, 24.8 | 5, 16 |
| the worker is not held in a sliced frame's last 6 ms | 21.3, 21.4 | 22.0, 22.2 | 22.7, 23.0 | 0, 0 |
| nor the thread that reads the camera, in its last 2 | 21.1, 20.9 | 21.8, 21.7 | 23.0, 22.6 | 0, 0 |

The gateway used 0.29 to 0.35 of a core in all six.

## The window
`rtp_load --cameras 2 --outputs 2 --seconds 10 --delay-ms D --window-ms W`, in turn, on an 8-core virtual machine. The first run of the second and third rows had a simulator beside it.

| | delay | window | lost of 1,000 | capture to last packet out, median |
| --- | --- | --- | --- | --- |
| before | 94 | 10 | 2, 0, 0 | 123 ms |
| before | 92 | 10 | 18, 4, 0 | 121 |
| after | 92 | 10 | 5, 0, 0 | 121 |
| after | 91 | 10 | 1, 0, 5 | 120 |
| after | 92 | 3 | 1, 0, 0 | 114 |
| after | 92 | 1 | 0, 0, 1 | 112 |

So 92 ms is now about as clean as 94 was, and a short window cost nothing that these runs could show. Only the delay can hide trouble in the wide area, so of the same sum
it should have the most. The floor is 89 + 19 = 108 ms.

The default stays at 10 ms. Loopback has no port to queue at, but at a short delay both replicas send just before a frame is due, and each output then takes 1.2 ms of a 10 Gbit/s
port. The show file does not say how fast that is. Shows also delay outside sound by the stated time to playout, which a new default would move.

## 108 ms
The camera's last packet leaves it after 19.0 ms, and takes up to 65 on the second path. A replica gives up on a frame 1.5 ms before it is due, and sends nothing in the last 0.5.
With the least window of 1 ms, that left 2.5 ms for a hop that takes under one on loopback. The same time is worth more as delay.

So a window may now be 0.2 ms, and a receiver lets no packet wait for over half its shortest window. Windows of 6 ms or more are read as before, and no deadline of a router has moved,
so ordinary delays have the same risk. Giving up later at the router would have won as much, but for every show, and with frames cut off in mid-send. It was not built.

`rtp_show bench/rtp_show/last-packet.toml --delay-ms D --window-ms W`, with seeds 1 to 3, on 8 cores of a busy Xeon:

| | delay | window | repeats of 1,000 | capture to last packet out: median | p99 |
| --- | --- | --- | --- | --- | --- |
| `d0140889` | 87.9 (87.8 in the first) | 1 | 60, 6, 9 | 107.9 | 108.0 |
| now | 87.9 | 1 | 2, 10 (two runs) | 107.9 | 108.1 |
| now | 88.7 | 0.2 | 0, 0, 0 | 107.9 | 108.1 |

So the window is the whole gain, and the quicker gateway and router show none. Most of the way from 121 ms is settings that the release had too: with a window of 1 ms it had been clean at 112.
The default window is still 10 ms, which makes this show 117.7. A window of 0.2 needs a port that takes every output's frame in about a millisecond, so 25 Gbit/s for two outputs, and clocks that agree as closely.
