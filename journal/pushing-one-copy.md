# Pushing one copy of a slice

## The problem
In `uhd` routers took 16 cores. Each slice goes by two paths to two holders, and for [large frames](large-frames.md) holders pushed every copy to both replicas, in case the quickest path
had just failed. Simulated, that was 32 Gbit/s, beside 48 from the venues, and four times what the replicas lacked.

## Options
A third of `uhd`, simulated on 10 cores for 3 s, with a cut of the quickest path, loss on the next, and a router's death. Two seeds, and no repeat in any run.

| holders push | pushed, Gbit/s | fetched | routers' cores | the latest frame, ms before it is due |
| --- | --- | --- | --- | --- |
| every copy | 8.7, 7.9 | 0.03, 0.03 | 3.41, 3.17 | 10.1, 9.6 |
| the quickest path's | 3.7, 3.0 | 0.52, 0.57 | 2.97, 2.73 | 8.2, 7.1 |
| **that, and every copy while that path is 4 ms behind** | 4.1, 3.5 | 0.07, 0.03 | 2.96, 2.74 | 9.8, 10.3 |

A holder compares the stamps of the last packets that each path brought from the gateway. It needs no message and no size of frame, so smaller slices now have the same cover.
It was first applied to whole frames too. No gain was measured there, and it shifted the draws of tests that have no slices, so it is kept to slices.

## Holes
With one copy, most large frames have a hole from ordinary loss. A replica left that until 15 ms before the frame was due, in case the data came by the slower path.
Now a frame with no time in hand is decoded as soon as it lacks no more than a row.

Live, the same third with the cut alone, for 6 s on a quiet host with AVX-512. The one-copy builds also hold waiting slices in a plain table by index. The sorted table had 0.56 of the
whole drill's cores in a profile, and that change was not timed by itself.

| | routers' cores | ms before due, at the median; at 99% in the worst of three seconds | repeats |
| --- | --- | --- | --- |
| every copy | 4.02, 4.10 | 13; 7 and 6 | 0, 2 |
| one copy | 3.24, 3.26, 3.17 | 12; 5, 7 and 5 | 0, 0, 0 |
| **and decoded at once** | 3.23, 3.36 | 12 to 14; 8 and 7 | 0, 0 |

## What stands in the way
- Both replicas send every frame, since it is whole too late for a receipt, and all twelve outputs leave in the same 10 ms.
- In a profile of the whole drill, switching threads took 6 of the nodes' 25 cores.
- Holders still open every slice and all parity. Whether a frame is sliced in any hurry is still a step at 600 Mbit/s.
