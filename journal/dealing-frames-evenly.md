# Dealing a gateway's frames evenly

## The problem
All cameras' frames come at once, and `long-haul` has 18 ms to spare. A hash dealt 48 frames to 8 workers, so by arithmetic the busiest usually had 9 or 10, for a mean of 6.

## Options
| option | verdict |
| --- | --- |
| By a camera's place in the show file | A reload would move cameras away from the workers that hold their recent frames. |
| A place that the gateway gives once, and keeps | It is even only when every camera is sent. Built in work that was [set aside](set-aside.md). |
| **The ordered cameras, shared out by rate, afresh for each round** | Chosen. A round is dealt by whoever first asks, and is remembered, so no two threads can disagree while plans change. |
| The same at routers | Gateways and neighbours would all have to agree. Not built. |

## What it gained
**Its own gain is not proved.** These are single runs of 5 to 9 s with shedding off, on a quiet EPYC without AVX-512:

| cores, and repeats | by hash | evenly |
| --- | --- | --- |
| `every-camera` | 27.3; 3,096 | 27.0; 1,458 |
| `long-haul` | 14.1; 36. 16.0; 115 | 15.4; 79. With shedding on, 12.0; none |
| `uhd` | 26.4; 837 | 26.7; 824 |
| `kestrel` | 9.16 | 9.36 |

**The wrong guess** was that uneven dealing made `long-haul` fail, and then that late frames passed for loss. It was [an outage that passed for usual loss](bug-outage-passes-for-usual-loss.md).
The dealing is kept for its bound: no worker has over one frame more than another.
