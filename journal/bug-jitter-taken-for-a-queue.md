# A budget that dropped the only copy, on a guess

**Found by** the drills `jittery-lan` and `sick-routers`, after [a-routers-return](a-routers-return.md) and [sick-replica](sick-replica.md) had left them open.
With 6 ms of jitter on a receiver's LAN, one router's death cost up to 644 repeats. A slow router cost a few, at a port with room for ten copies.

**Cause.** The receiver lowered its budget on waits alone, and jitter looks like a slow port. It then told the standby that its copies were spare, or charged a
far one for its parity until it shed frames. That defeated "silence means send".

**Fix.** There is now a rule: a measure may delay a frame within its slack, and only proof that the port is short may drop one
([congestion.md](../docs/internals/congestion.md#when-a-receiver-or-a-router-is-overloaded)). The meter also learnt two facts about queues. They keep their order, so
waits of up to the measured overtaking are ignored. And none stands while any packet finds no other ahead of it.

That took away the rule for far replicas, the standby's half share, `Allowance::is_spare`, and three named constants. It added none.

**Tests.** `RouterReturn.NoJitterThatFitsTheWindowMakesADeathCostFrames`, two of `LoadMeterTest`, and the two drills.

## Measured
Repeats in the simulator, summed over three seeds of each scene.

| scenes | d6471da | now |
| --- | --- | --- |
| 60: jitter of 3 to 15 ms at the receiver and two deaths, with 1 to 8 outputs of 0.1 to 10 Mbit/s, 25 or 50 frames a second, and a near or far standby | 9,657 | 0 |
| 36: a port a tenth short for 2 s, with queues of 5 to 100 ms | 6,012 | 6,018 |
| of those, 25 frames a second behind 100 ms, with leases | 64 | 111 |
| 6 faults at a port of 1.1 copies, near standby | 1,068 | 977 |
| the same at 1.4 copies; at 2.1; at 3.2 and 5.2 | 184; 2; 0 | 187; 5; 0 |
| 5 faults at 1.1 copies, far standby, whose copy is about 3.5 with its parity | 2,196 | 2,367 |
| the same at 1.4; 2.1; 3.2; 5.2 | 1,326; 1,028; 680; 72 | 1,239; 1,081; 543; 9 |

`sick-routers` passed seeds 1 to 200, of which 20 had failed. `jittery-lan` passed 1 to 100.

**Cost.** Proof takes a period or two longer than a guess, which shows at 25 frames a second. At a port with room for under two copies, a lossy or slow router still
costs frames: its first failure is the only sign, and there is no room to send everything twice.

Since those runs, one slow period counts at once if packets went missing in it. A tenth too much behind a 5 ms queue, at 30 frames a second, went from 24 to 37 repeats
(mean 29) to 21 to 34 (mean 26), in 20 seeds.

## Wrong guesses
- **That jitter is the difference in transit of two packets that pass.** Behind a queue that includes the queue's draining: 3 ms measured as 6.6, the meter went blind,
  and a short port cost up to four times the frames. Only the gap between their arrivals is sure.
- **That one jitter serves for all senders.** A sick router's 30 ms hid a full port. A slow sender's is left out.
- **That a growing queue is proof enough.** A far standby that stops waiting sends four frames with their parity, and the queue grows for 60 ms at a port with room.
  Its next frame was dropped as spare, in 2 seeds of 120.
- **That a floor of 1.2 is all that is needed.** Frames were spread out only below that pace, so bursts went on overflowing a short queue.
