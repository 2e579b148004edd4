# A world Saturday on separate machines

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The question, written before any machine was borrowed

Does a show of the target's shape stay right for an hour, live? It has 138 nodes, 50 productions, 400 carried cameras and 1,500 cuts a minute, with stops, power cuts and a change each minute.
One machine cannot say. A small copy with an eighth of the cameras [filled eight cores](world-saturday.md#live), and nodes that share cores stall together.

Each node gets a machine, of one to four cores. Pictures are one packet each, since the tunnels between the machines carry few packets. So this can prove the control plane, and the media plane's logic. It says nothing of rate.

## The method

It is [the match test](match-test.md) with a second layout, so the verdict rests only on the desks' answers and the RTP that comes out. There were 166 machines and one for time, with about 300 cores.
Each venue stood on the continent that is as far from its hub as the drill's second path. Sites were 10 to 150 ms apart, with 3 ms of jitter and 0.2% loss.
Each delay was the target's: a period, the path, its jitter and 18 ms. That is 76 ms for most. These cameras send a frame at once, so the period is time in hand that a scanning camera would not leave.

Every node but the desks was stopped for 10 to 120 ms every 5 s, one of a team at a time. A power cut shuts the file system down with no flush, and then kills the node.

## What went wrong first

- **The match test could not found a show.** It was older than `apply --new`, and nothing ran it. The first trial aired nothing.
- **The hosts were oversubscribed.** At 50 frames a second on four paths, about four machines in ten lost 9 to 69% of their time to the host, and one router was unreachable. So the layout has 25 frames a second, and two paths.
  Even then, in one look, a third of the routers lost over a quarter of their time. These machines stall far more than the target's, and do not take turns.

## The runs

| | a trial, at cf23888f | the hour, at 08da0feb |
| --- | --- | --- |
| seconds; frames judged | 240; 1,200,000 | 3,600; 18,000,000 |
| faults; those that were power cuts | 16; 3 | 120; 24 |
| changes, all applied | 3 | 59, with 6 drains and 6 rebalances |
| takes acknowledged, refused, unknown | 6,198, 112, 0 | 92,277, 1,735, 0 |
| press to answer: median, p99 | 52, 354 ms | 51, 354 ms |
| stalls and stops over 10 ms; the longest | 26,984; 344 ms | 337,507; 507 ms |
| **wrong camera, wrong instant or damaged** | **0** | **0** |
| **twins' legs unlike** | 0 | **2** |
| repeated, skipped, late | 6,069, 1,271, 66 | 37,953, 15,084, 855 |
| nodes that exited by themselves | 0 | 0 |

**Both runs failed,** with 0.6% and 0.3% of frames bad. Other machines were rented for each, so the two do not compare the builds. Every refusal in the hour was of an exact take.
The longest run of bad frames was 11. About 94,000 of the hour's stalls were the planned stops. Records were packed on every machine at about 1,920 s, which may have cost some frames.

## What stood beside the bad frames

A machine counts if it was out for a quarter of a period in its turn with the frame. The first row that fits is taken.

| out | bad frames | share of such frames that were bad |
| --- | --- | --- |
| both of the camera's machines, or both monitors | 48 | |
| both receivers | 4,906 | 36% |
| both gateways | 695 | 3.9% |
| two routers of the hub | 15,676 | 1.5% |
| a router, and a gateway or receiver | 5,720 | 0.8% |
| a gateway and a receiver | 185 | 0.3% |
| one machine | 23,574 | 0.4% |
| no machine | 3,090 | 0.03% |

These are coincidences, and not causes. **Half of the bad frames met only one machine's stall, or none, which should cost nothing. They are not traced.** The watch misses stalls under 4 ms and a tunnel that falls behind,
and a host that takes half of a machine's time makes many of those. A fault of the product may hide among them. Quiet hosts would tell.

## The legs that differed

At 421.76 and 421.88 s, one twin receiver sent `match18/out1`'s picture and the other a repeat. A `rebalance` had just been applied. By their logs, the first twin had that version 0.58 s before the second, and both frames fell between.
A replica of that output had raised `camera_late` a second earlier.

The likely cause is from reading `TwinAgreement`, and was not reproduced. A twin plays any replica's picture unasked, and repeats on both replicas' word. That is safe only while the two count the same routers as replicas.
Here the first twin already took pictures from the new replica, while the second still took the old pair's word that there were none.

It is not mended. A twin should keep the old pair as its proof until it knows that the other has the version, which needs the version in `TwinNote`.

## What this leaves unproved

Rate: each picture was one packet, and the whole show 51 Mbit/s of the target's 120 Gbit/s. Also sound, scanning cameras, 50 frames a second, unequal paths, a lost hub, and whether the target's stops alone cost no frame.
