# Seeds that sweeps had left

## Mended
| seed | cause | now |
| --- | --- | --- |
| `single` 3004068 | An output was removed after 28 frames, none of which the receiver had happened to withhold. The judge took no trial to mean no standby | It does so only if the flow had a whole second. The standby still owes what the first replica missed |
| `slices` 3000062, the repeat | It was not slices. With `duplicate`, each path takes its turn among its own lanes. One lane had lapsed by chance, so both copies went to one router, which had just died | A path's copy goes to the router that has the fewest |

## The previews' squeeze
`PreviewsAreShedAndCutsStillLand` had become worse on other seeds than its own. A cold take [waited for its backlog](cold-cuts.md), which a venue
with full paths never sends. Meanwhile the old camera and the new were both sent as on air, for about ten frames.

| | seeds of 108 with repeats | with repeats over 0.4 s into the squeeze |
| --- | --- | --- |
| `5b4627a` | 25 | 8 |
| with backlogs | 48 | 32 |
| **a venue calls a refused camera shed, and routers then stop waiting** | **36** | **13** |
| that, and each extra camera on air displaces an idle one while the venue recovers | 31 | 8 |

The last row is not in use. It could slow the return of carried cameras after an outage, and that was not swept. Before the cause was known, going
Lean at the first overload and displacing idle cameras together took 16 failures in 36 to 10, but would give up protection at a false alarm.

Most of what is left is the start of the squeeze. Four cameras put 56 Mbit/s on paths of 35, and the venue hears of 20 ms of queue after 0.16 s.
By arithmetic the queue is then near its 100 ms, so the next frame overflows it.

## What was left
[failing-seeds](failing-seeds.md) has the seeds that were traced here but mended later, and those that still fail.
