# Queues that stand, and routers that are full

Three things were left by [start-of-a-squeeze](start-of-a-squeeze.md), [failing-seeds](failing-seeds.md) and [overload](overload.md): repeats in
`PreviewsAreShedAndCutsStillLand`, rare long squeezes with over 100 repeats, and overloaded routers that gateways made worse. All figures are from the simulator.

## The previews' squeeze
Every repeat that was traced had the same shape. Takes doubled or trebled the load of a full path, and the gateway heard of it 120 to 140 ms later, on a round trip of 60.

| change | seeds of 300 with repeats | repeats |
| --- | --- | --- |
| none | 8 | 32 |
| when wary, two more cameras on air than usual count as a queue | 10 | 14 |
| that, and only one backlog at a time | 12 | 22 |
| the queue is read from one beat, not two | 5 | 9 |
| that, and the extra cameras count as a queue | 7 | 8 |
| **one beat, and when wary, lean copies for as long as two cold takes last** | **2** | **2** |

A pretended queue made the gateway Lean for longer and stopped its resends, which is the likely source of those rows' single repeats. The last row changes only the parity. Its price is that a router
which dies during a cold salvo, within 5 s of a queue on all paths, may cost frames. A Lean gateway now also resends once the queue has gone. That took a rule away, and made no difference in the one scene where it was measured alone.

The quicker reading had been tried twice before, and was once dropped because `SpareProtectionGoesBeforeAnyPicture` then failed. It passes 60 seeds of 60 now.

On seeds that had no part in the tuning, the drill went from 5 of 200 with 22 repeats to 1 with 2. The test itself passes seeds 501 to 608. Of seeds 1 to 108 it failed four, and still fails 37.
There three cold takes meet the start of the squeeze, and no report can be in time. We had thought that fewer backlogs at once would end such seeds, but with only one, five seeds of 300 still lost frames at the start.

## Long squeezes
The drill of the table in [failing-seeds](failing-seeds.md#coming-back-sooner) had not been kept. One written from its description had at most 26 repeats in over 200 seeds at 14 Mbit/s, so the rise from 113 to 373 could not be played again.
Its worst seed, and the worst of 48 with a delay of 150 ms, showed two ways for a queue to stand for good.

**An excuse that never ended.** A fast queue makes lanes lapse and return, which looks like a hub's stop and excuses 120 ms. The queue reached its top meanwhile. It could grow no further, so it
stayed excused, and the gateway never went Lean. Seed 66 of `ASqueezeThatBeginsWhileTheVenueIsStoppedIsStillSeen` was the same. A burst's excuse now shrinks by a tenth of the time that passes. At 0.15, one seed of 30 took a real burst for a full path.
Not excusing a hub's stop at all would be simpler, but failed `AMachineThatStopsIsNotMistakenForIt` on 6 seeds of 45.

**Lean was not lean.** At 10 Mbit/s and 0.7% loss, a lean copy is 24 rows for 10 of data. That filled the paths by itself, and the queue made every frame late. Bare copies have 16.

| bare copies after | repeats in 36 seeds, at 14 Mbit/s and 150 ms | in the worst | in 12 seeds, at 9 Mbit/s and 200 ms |
| --- | --- | --- | --- |
| never | 1,364 | 484 | 149 |
| 1 s | 1,017 | 104 | 90 |
| 0.5 s | 937 | 78 | 87 |

We chose 0.75 s, to leave a lean copy time to work. A longer route that is taken for a queue would make copies bare for nothing, so they are given up after another 0.75 s.

Both causes are rare. Fresh seeds met neither, and show no change: 1,428 repeats against 1,415 in 45 seeds at 150 ms, and 120 against 123 in 32 long squeezes to 10 and 14 Mbit/s.

One more was seen and left. A router takes the least delay of the last 10 to 20 s as usual, so a queue that never drains vanishes from its reports. The gateway then restores protection into a full
queue. Bare copies make that rarer, but it can still happen where even they do not fit.

## Routers
Behind a 5 ms queue, a port that is a tenth short still empties in every period, so it never counted as crowded. Gateways saw 15 to 30% loss, added parity or covered two paths, and the loss rose to 70%.
Routers now go by the mean wait of their neighbours' probes, and say so in their reports. What helps most is that they halve their answers to each other.

These are repeats in nine fresh seeds, as shares of the frames of the fault's 2 s.

| fault, at all three routers | before | now | worst seed now |
| --- | --- | --- | --- |
| a tenth too much for their ports, with a queue of 5 ms | 23% | 11% | 17% |
| the same, with `slack_ms = 0` | 31% | 15% | 20% |
| the same, at 25 frames a second | 50% | 46% | 55% |
| a queue of 20 ms; 100 ms | 0.5; 4% | 0.1; 2% | 0.5; 5% |
| 100 ms, with `slack_ms = 0` | 20% | 15% | 20% |
| 20 ms, with a delay of 90 ms | 58% | 41% | 66% |
| workers at 40 us a packet, where 34 costs no frame | 12% | 6% | 8% |
| workers at 22 us with eight carried cameras, where 18 costs none | 27% | 1% | 3% |

At 25 frames a second, a port with a quarter to spare still loses 9% behind 5 ms, which is only 94 kB there. With a delay of 90 ms all cameras are fetched at once, 15 ms before they are due.

| also tried | result |
| --- | --- |
| A worker's lag is reported as a queue, so gateways go Lean | 149 repeats in three seeds at 40 us, against 55. A fetched packet is sent and read, so parity is the cheaper of the two. Gateways now only shed |
| Gateways go Lean when crowded routers lose packets | 136 against 186 in six seeds at 50 frames a second, but 641 against 501 at 25 |
| Answers are paced over 10 ms, or every answer is halved, or a second fetch waits longer | No clear gain |
| Loss that was learnt before the crowding showed is forgotten | 213 against 216 |
| "Let a standby work between the waits of a LAN that is only crowded" | With ports 80% full, a router's death cost 9 repeats in 12 seeds, where holding it back costs 23, and had cost 14. But a tenth too much *out of* all three routers then cost 28 to 33% of frames, against 13%. It was reverted |

With ports 90% full, a router's death costs more than it did: 179 repeats in 12 seeds, against 117. The two that are left are overloaded either way.
