# Sweeps of the standby, the budgets and the backlogs together

## Why
Frames dealt by deadline, frames going round workers, [cold cuts](cold-cuts.md), the [standby](standby.md), [receivers' budgets](overload.md)
and the new rules for twins had each been tested alone. This was their first long run together. Seeds are from 2,000,001, before any mend.

| kind of random drill | failed |
| --- | --- |
| `single`, `storm`, `far-hubs`, `power-cut`, `gray`, `gray-storm`, `cold-takes`, `shared-cameras`, `sick-storm` | 0 of 2,000 each |
| `sick-machines`, `leases` | 1 of 2,000 each |
| `dead-sources` | 5 of 2,000. On later seeds, 0 of 2,000 with the judge's first mend, and 1 of 1,500 with all three |
| `overload` | 5 before the sweep stopped at a drill that could not be read, short of 1,000. Then 4 of the next 1,000 |

| drill | Mbit/s | passed |
| --- | --- | --- |
| `hiccups` | 2 | 199 of 200, before the mends and after. Seed 2000136 has 12 repeats, where 10 are allowed |
| `cold-cuts` | 0.5 | 24 of 24. The worst p99 was 57 ms over its seed's round trip |
| `sick-twins`, `twins` | 1 | 48 of 48 each |
| `slow-router`, `two-delays`; `hub-returns` | 0.5 | 48 of 48 each; 96 of 96 |
| `congested-venue`, `spiky-routes`; `floor` | 2 | 16 of 16 each; 32 of 32 |
| `catching-up`, `kestrel`; `hard-day` | 0.3 | 8 of 8 each; 16 of 16 |
| `overload`, `quickest-paths` | their own | 16 of 16 each |

## What was mended
| found by | what happened | now |
| --- | --- | --- |
| `overload` 2001513 | At a short delay no frame came in time for a low pace, so all were shed. With nothing to measure, the budget stayed low until it lapsed, 1.5 s after the overload | After two frames shed while idle, the next is sent anyway. In a small drill at four delays, the worst recovery of 56 runs fell from 1.48 s to 0.32 s |
| the test of the advised delay | A router held only a neighbour's rows of a late frame, took it for lost, and advised 265 ms | Rows that a neighbour had late show that the frame was held up |
| `dead-sources` 2001982, and 1499; `leases` 2001634 | The judge put the sound of a later cut down to a fallback | It goes by what airs before the next cut. If nothing does, either sound may be on |
| `dead-sources` 2001194, 2001325 | A picture came back after the fallback was decided, so the judge took a sound that had outlived it for long dead | It counts from the outage that the fallback answers |
| `dead-sources` 2001268, 2001586 | The judge owed a fallback that a take on its way had made void, since another cut landed first | Every later take counts |
| the `overload` sweep | It drew a thread slower than a drill file allows | It keeps to the limit |

We first suspected the routers' held sound for the silences. In each seed that we traced they had followed their rules, and the judge was wrong.

## What was left
The seeds of `overload` are [mended](overload.md#late-frames). [failing-seeds](failing-seeds.md) says what became of the other seeds, here and below.

## A longer sweep
At 2048b28, from seed 4,000,001, `sick-machines` failed 12 of 16,800 and `sick-storm` 1 of 3,600. None had a wrong frame, sound or row.
Six of the twelve were a carried camera that lost frames after its gateway's fault. The rest are below, with two from other sweeps.

We suspected cold cuts that landed on their backlogs as a fault began. None was that. In seven of the nine a router had the frame in time, and never sent it.
A sender waits after each batch. When a job was added, it worked the wait out afresh at that job's pace, so after a batch of many packets a job of a few
waited several times as long as it had. Now no wait outlasts the time by which a new job must finish.

| seed | cause | mended |
| --- | --- | --- |
| `cold-takes` 3000043; `sick-machines` 4030805, 4131361 | The sender's wait, on both replicas. Takes in quick succession had withdrawn the same leased frames several times, so the batches were large | yes |
| `sick-machines` 4080766 | The sender's wait, on one replica. The other's copy was not whole at the receiver | yes |
| `sick-machines` 4071142 | The sender's wait, on the far standby, while the first replica's packets were being corrupted | yes |
| `sick-machines` 4030768; `sick-storm` 4120208 | The sender's wait, on one replica. The other's copy came, so only check 4 saw it | yes |
| `sick-machines` 4040746 | With the first replica's sending limited, the standby got no share of a camera whose frames are one packet. With no sign of such a frame it asks only once, 9 ms before it is due. The answer came 4 ms later, but was read after the marker had gone | [later](failing-seeds.md) |
| `quickest-paths` 56 | Four outputs had 3 repeats each. Traced in a run of 12 s, which fails at the same moment: about 100 ms after path 1 was cut, the gateway took path 2 for down to all three routers, and path 1 for up. Two frames went on the dead path alone. Why path 2 lapsed first was not traced | no |

Letting a frame of one packet be asked for once more, at its usual time, cures 4040746. It was not kept, since [such fetches fed a burst](one-media-plane.md)
and that was not measured again.

With the mend, seeds 1 to 500 of `cold-takes` and `single` all pass, and all but one of `sick-machines`. Its seed 425 loses 21 frames of a carried camera,
with the mend or without. The p99 of `cold-cuts` at 4 Mbit/s is still 154 ms.
