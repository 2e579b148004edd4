# A clock that waits for a stalled host

## Problem

Live tests hold real processes to real deadlines, and a shared host stops cores for 5 to 300 ms. Three of four changes were refused so. The judge excused frames near a stall, which was both too little and too much:
many deadlines had no excuse, and under 10% of stolen time it missed planted faults. Also, no lane had cores of its own, since Debian's CTest ignores `PROCESSOR_AFFINITY`.

## Options

| option | verdict |
| --- | --- |
| Wider excuses | No. They hide more real loss. |
| Run a failed test again, or call it inconclusive | No. A rare fault of the product would pass. |
| **Pin each lane, and give it a clock that stands still while any of its cores is stopped** | Chosen. No limit, seed or workload changes. |

[Testing](../docs/internals/testing.md#live-tests) has how it works. The test of the gate built it, and measured these, mostly in single runs. "Bad" is 10% of injected stops of 5 to 80 ms.

| | the machine's clock | the lane's |
| --- | --- | --- |
| drills that failed under bad, of 30, on 8 cores | 4 | 1 |
| under stops of up to 300 ms, of 15 | 9 | 0 |
| a dropped frame that was caught under bad, of 3 | 1 | 3 |
| a receiver that spins for 15 ms, likewise | 0 | 3 |

A second reader found that the first form let the product stop the clock: a long `read()` hid 58% of its cost. A core that is only busy now counts as running.
Without pinning, 16 keepers each watched 32 cores, and the clocks stood still for 41% of a quiet host's time.

## The bound

The clock first lost at most as much time as it had run. Of a lane of 16 cores, some core is nearly always stopped on a bad host, so drills reached that bound.
On a real host that took 15 to 35% of the machine, with compilers at idle priority on every core, 4 of 15 drills failed, each with its clock at the bound. That run was stopped there.
So the bound is now three times the time that has run, which is the most that lets the whole check end within 90 minutes.

That host's stalls came with our own load. With 8, 16, 24 and 32 cores spinning, it took 0, 0.02, 0.4 and 2.1 cores. Under 32 compilers it took 8 to 12.

## What it does not cover

Slow disks, sanitizer builds, and bugs that need a stall to show. Hunt those with `--machine-time`.
