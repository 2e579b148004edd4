# The second replica stands by

## Problem
Both replicas fetched and sent every frame, and the receiver threw one copy away. That was a third of all packets in Kestrel, and
48 GB between its hubs in 40 s, nearly all of it a far replica's copy of frames that the near one had already delivered.

## The design
The receiver gives the standby a receipt for each whole frame. With none, the standby sends ([media.md](../docs/internals/media.md#the-standby)).
Nothing detects a failure, so no detector can be wrong: a lost, late or withheld receipt costs only bytes.

- A receipt for a leased copy names its sources. Without that, a standby takes a withdrawn picture for the new one, and a router that stops
  just after a cut costs repeats. That is the mutant `receipts-outlive-cuts`.
- Receipts are link messages, gathered for up to one beat, and not media packets. They need no code of their own for keys, paths or replays.
- A far standby fetches at 45 ms, though it sends at 20. A fetch has four waits for a moderated thread, which 20 ms may not cover. This was reasoned, not measured.
- The first replica is chosen from names alone. Choosing by load would balance better, but adding an output would then move other outputs' work.

## When to wait
`drills/hiccups.toml` at 5 Mbit/s, simulated, on 96 seeds. It allows 10 repeats.

| | runs with no repeat | repeats in all | worst run |
| --- | --- | --- | --- |
| both replicas send | 61 | 74 | 6 |
| the standby always waits ("Try a standby that always waits") | 0 | over 500 | 12 |
| it waits while receipts come in time, and its hub is whole | 56 | 78 | 7 |

With one router dead, a standby that still waits has 45 ms of slack where it could have 80. So a receipt is given only for a frame to which the first
replica added something, and a standby that has had none in time for 300 ms stops waiting. The same rule covers a delay with no slack, and a
standby too far away to hear in time. The 300 ms are longer than any hiccup, so that routers which have stopped together do not come back with two copies.

## A far standby after a death
Live, Kestrel repeated frames of `world` in London 300 to 450 ms after its replica there died. For those 300 ms the far standby still sent each frame only 20 ms
before it was due, on a full machine. It now stops waiting once two frames in a row have had no receipt. A shorter trust would not do, since receipts trail
the frames that a standby could send by several periods.

| `kestrel` at full rate, on 32 cores without AVX-512 | repeats | GB between hubs |
| --- | --- | --- |
| it waits for 300 ms | 0, 21, 4 | 4.4, 4.1, 4.1 |
| **it stops after two frames** | 0, 0, 8 | 5.2, 4.1, 4.1 |
| and sends 30 ms before the frame is due, one run (not kept) | 1, in `uk` | 4.2 |

The rows are from different machines, whose hosts were often busy, so three runs do not prove a gain. The 8 repeats were four frames that both London and Madrid lacked,
so waiting was not their cause: the one replica left did not send them even to its own hub. Why is not known.

## Small frames
The guess was that a receipt would cost more than a frame of a few packets. Kestrel at 1 Mbit/s for 10 s, live, in three alternating runs:

| receipts | routers' and receivers' cores | between hubs |
| --- | --- | --- |
| only above four packets | 1.86, 1.74, 1.95 | 0.196 GB |
| for any size ("Try receipts for frames of any size") | 1.87, 1.76, 1.75 | 0.017 GB |

It costs the same, and saves nine tenths of the bytes between hubs. So small frames stand by across hubs, and not inside one, where nothing was gained.
One of the three runs for any size failed, with no repeat. Its record was not kept, and six more runs passed.

## What it saves
Kestrel at 300 Mbit/s, simulated, sends 4.5 GB of media between hubs, with no repeat. By arithmetic about 3 GB of that is for the five seconds in which
`london/r1` is dead, and 1 GB for the withheld receipts.

A slice of Kestrel, with one output across hubs and three inside one, at 300 Mbit/s for 15 s. Live, on six cores of a busy machine, in three alternating
runs, all clean:

| | routers' cores | receivers' | all nodes' | between hubs |
| --- | --- | --- | --- | --- |
| both replicas send | 1.11, 1.14, 1.10 | 0.44, 0.46, 0.44 | 2.04, 2.10, 2.03 | 2.56 GB |
| the second stands by | 0.81, 0.98, 1.00 | 0.29, 0.35, 0.35 | 1.55, 1.85, 1.87 | 0.065 GB |

That is 0.76 to 0.92 of the cores. The venues' packets, which are most of what is left, are untouched.

## What the sweeps found
One seed of `single` lost a carried camera's sound at a standby. The cause was older: with `duplicate`, only a replica that aired a sound mended it from
parity. On two paths with 4% loss a quarter of the carried sound stayed in pieces. It is now merged as its picture is.

## What it does not do
Under overload receipts are late, so both replicas send just when the saving would help most. Links and machines must be sized for two copies.

The standby also moved the moment at which simulated drills begin, which showed a fault that the sweeps had missed. When one of three hubs becomes 400 ms slower,
the first replica can lack 5 to 7 frames about a second later. On three seeds, each with the fault at 30 moments, that happened in 9 runs of 90 without a standby, and in 7 with one. It is not mended.
