# Large frames

## The problem
`uhd` repeated frames with cores idle. A frame of 3.75 MB was in a hurry, but not enough to be sliced, so it took one gateway worker about 7 ms, and often shared that worker.
When the quickest path was cut, pushing stopped too, since holders pushed only what came by it.

## Options
Four cameras of 1.5 Gbit/s on `uhd`'s paths and delay, simulated on 31 cores for 2 s, with the quickest path cut for 1 s. Three seeds each.

| | repeats, of 400 | gateway's cores | routers' | bytes, times those needed |
| --- | --- | --- | --- | --- |
| 5.0.0 | 4, 9, 4 | 1.4 | 3.2 | 3.0 |
| sliced in any hurry, with more workers | 0, 0, 0 | 2.3 | 3.2 | 3.2 |
| **and pushed from every path** | 0, 0, 0 | 2.3 | 4.0 | 3.2 |

Pushing from every path costs routers a quarter more, and gained nothing there. It is kept for an earlier live trial of half of `uhd` with its faults, in which slices alone had 26 repeats, and both had 0, 0, and amid stalls 9 and 33.
Without it, 0.2% of the data is pushed in the 80 ms after a cut, and all the rest has to be fetched.

Holders have since gone back to [pushing one copy](pushing-one-copy.md), while the quickest path works.

Both are kept to cameras of over 600 Mbit/s. In that trial they cost `long-haul` a third more.

## What is left
A gateway has half as many workers again for what it slices. That did not make `long-haul` pass. Two large frames can still fall on one worker, but as slices, which take turns. Workers that share a frame, and a third path, were not measured.

Live and whole, `uhd` still fails on an EPYC without AVX-512, where it fills the machine. [where-the-time-goes](where-the-time-goes.md) has the runs.
