# Less waiting at the least delay

## Problem
On paths of 50, 60, 70 and 80 ms with the quickest cut, a frame's last packet reaches the hub 71.7 ms after its capture at the latest. Yet 78 ms was the least
clean delay in the simulator, and 80 had repeats on slower processors. Reading the frame's way showed four waits:

1. A neighbour passed on only what it had when it was asked, and the next fetch came 1.5 to 3 ms later.
2. A frame that had enough was not decoded until that next fetch.
3. Packets waited 1 to 3 ms to be read, at the neighbour and again at the replica.
4. Each of two paths carried half data and half parity, so a lone path left half of the frame to be decoded.

## What each change gave
Live, six outputs of 300 Mbit/s at a delay of 80 ms, with the quickest path cut five times in 12 s. All ran on four cores of a busy machine, with ISA-L held to AVX2.
The figure is the time from capture until a receiver had the picture, in ms.

| | p50 | p90 | p99 | gateways' cores |
| --- | --- | --- | --- | --- |
| b4eebdc | 69.0 | 73.9 | 76.9 | 0.40 |
| Both paths carry the data, and each its own parity (two runs) | 68.9, 68.3 | 74.2, 73.8 | 77.3, 76.9 | 0.33, 0.31 |
| And a fetch stands for 4 ms, and a pressed frame is decoded at once | 68.4, 68.2 | 73.3, 72.2 | 74.9, 74.2 | 0.31, 0.28 |
| And packets wait 0.25 ms | 67.5, 67.6 | 70.7, 71.0 | 74.1, 74.0 | 0.30, 0.30 |

We had guessed that decoding was the cost, since AVX-512 made the difference. It saved processor time and no delay. In three alternating runs at the end, p99
was 74.6, 74.3 and 74.3 against 76.8, 77.0 and 76.8. The slowest frame stayed near 78 in both. What is left is the path, the 6.7 ms of sending, and about 2.5 ms.

A gateway now takes a second path if that can reach the hub in time at all. So the simulator is clean at 76 ms, where a drill like that one had 144 repeats.
`check` still names 78, since a real machine needs the 4 ms.

Not built: sending a picture on before it is whole, and giving the slower path the first half of the 6.7 ms. The second would double that path's burst.

## Whole copies
`check` named 78 ms for `duplicate` too, at which the one path that a failure left had no parity. The adviser alone knew, and named 110. To name 110 in `check` would
not have helped a show with only two paths. So each whole copy now has the parity that it needs when fewer than three would be left, and the special case is gone.

In 48 random shows the delay that `check` names was clean, and 1 to 5 ms above the least. They had two to four paths of 10 to 90 ms, four rates, 1 to 150 Mbit/s,
both protections, twins, scanning and uneven frames, and lost their quickest path. An earlier build's 60 had one repeat, at 1 Mbit/s.

## A path that only seems down
With few packets on the way back, one run of loss takes a path's probes to all three routers. If the other quick path has just died, the frame rested on it alone.
The first mend dealt rows over both as if both were up. But the live path then carried less than a lone path does, for half a second after every cut. Now the
lanes in doubt get a copy of their own, and the others carry what they would have.

## Paths that fail together
Repeats in eight simulated seeds of 30 s, at 60 Mbit/s, with 16 outages of 50 to 300 ms and 16 spikes a minute, three in ten shared, and the quickest path cut for 20 s:

| delay, ms | 85 | 120 | 200 | 400 | 700 |
| --- | --- | --- | --- | --- | --- |
| before these two changes | 188 | 210 | 204 | 39 | 15 |
| with three copies after joint trouble, and prompt resends | 185 | 144 | 165 | 31 | 0 |
| bytes, before and after | 3.0, 3.0 | 2.3, 3.8 | 2.3, 3.4 | 2.3, 2.3 | 2.3, 2.4 |

The two quickest paths then carry just what a shorter delay would give them, and the third a copy. The first joint trouble is still met with parity for one path, so
three of the eight seeds are no better at 200 ms than at 85. And 120 beats 200, since spikes warn a gateway only where they would cost a frame. To heed every
spike would double the bytes whenever a machine stalls.

Resends were changed in three ways. A router asks as soon as a later frame shows the outage to be over, where it had waited up to a quarter of its slack. A frame that
lacks much is sent again as one coded copy, and not down every path to each replica. And the gateway saves up for a second of pictures, not for 8,000 packets.

## The adviser
It now notes when each path brought its last packet, and works out for each set of paths that a delay would take when the hub would have had enough. Gateways say when a camera
has skipped a frame, so a frame that left no sign can be told from one that was never made.

Eight simulated shows, each tried at 85, 120 and 200 ms, and played again at the advised delay:

| | clean | and 6 ms less was not |
| --- | --- | --- |
| spikes | 24 of 24 | 7 |
| outages | 22 of 24, and the others had one repeat each | 0 |

So it is seldom within 5 ms under trouble. It names the delay from which all longer ones are clean, and a shorter one may be lucky. At 85 ms it cannot see the slow
paths, and takes them to have shared each spike. And it cannot know which path will carry a resend.
