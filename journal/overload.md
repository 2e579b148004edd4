# Never making overload worse

## The problem
A node that fell behind made more work for itself. With a receiver's port three quarters full, a 60 ms stop of the routers cost about 60
frames: they caught up at 2.5 times the usual rate, the queue overflowed, and both replicas answered every NACK. With a tenth too
much load, the port dropped part of every frame, so nearly none was whole. No sweep had met this, since simulated threads were never behind.
The fault `slow_threads` and the random family `overload` now draw it.

## The design
Only the receiver can see its port and its thread, so it sets the budget. It tells replicas a pace for each output, and they queue by frame
number and shed what cannot be in time. A false limit therefore first uses up slack, and costs a frame only if it lasts.

Two other shapes were thought through and not built. A fixed, slower pace for catching up would weaken every port that has room, and does
nothing for a lasting overload. A receiver that pulls each frame would need a request through four threads for each, and does not know which frames a replica has.

Simulated, with six outputs at 50 Mbit/s, a delay of 200 ms, and a fault of 3 s. "Before" has no standby, so its usual load is two copies.

| fault | before | with the budget |
| --- | --- | --- |
| port three quarters full of the usual load, three stops of 60 ms | 101 repeats | 0 |
| the same, and the receiver is cut off instead | 120 | 0 |
| a tenth too much for the port, with a queue of 100 ms | 54% of frames | 10 to 12% |
| with a queue of 5 ms | 0.4%, since either copy will do | 10 to 12% |
| a tenth too much for the receiver's worker | 93% | 11 to 13% |
| a port for half of one copy | 95% | 51 to 53% |

With the standby and no budget, the scenes of `tests/whole_show/overload_test.cpp` lose 286 to 356 frames of 400 to a tenth too much, and
about 200 to two stops. Live, `drills/overload.toml` had 219, 216 and 229 repeats in its 2,400 overloaded frames. With a real token bucket three quarters full
of one copy, and four stops, three runs had no repeat.

For routers, the workers of all three were slowed. Fetching only what can still be read in time took the repeats from 17% to none at 23 us
a packet, and from 52% to 27% at 31 us.

## What we got wrong
- **Smoothing hid the limit.** At first every frame was paced at its allowance. Live, nothing then waited, the budget opened every 200 ms, and a stop
  in that time cost 9 to 20 frames a run. The simulator's port has no burst credit, and never showed it. Now a frame keeps its usual pace unless there is a backlog.
- **Silence was taken for death.** A replica that was shedding, or had stopped with all the others, had its standby given the same pace, and both sent.
  A worker that was a tenth short lost 67 to 90%. Silence is now timed by when packets are read, and a standby that has stopped too is not called on.
- **NACKs for packets that were in the queue.** They cost a third of a frame each. Waiting longer under a limit took a slow worker from 16 to 19% to 10 to 14%.
  A worker far behind also asked for five frames from both replicas at every turn, and built a backlog of 600 ms.
- **The budget grew only when packets came**, and under a hard limit few do. 18 of 300 `overload` drills recovered too slowly, where all had passed with no
  budget. The first sign of room now restores a whole copy, and a silence clears the estimate of the queue.
- **Hurrying a late frame in place of shedding it** gained a point with a deep queue, and lost 5 to 7 with a shallow one.

## Every layout
That design left out frames with no slack, replicas in another hub, and routers' ports. A table of layouts against faults showed how much. It is simulated, with four
outputs of 30 Mbit/s, and a port or thread a tenth short of its usual load for 2 s. With no slack, a receiver's is a tenth short of one copy. Figures are shares of those 2 s, on one seed.

| layout and fault | before | now |
| --- | --- | --- |
| `slack_ms = 0`, the receiver's port with 20 ms; 100 ms; its thread | 17; 18; 21% | 10; 11; 12% |
| a delay of 90 ms, the same | 27; 32; 30% | 12; 15; 14% |
| the standby in another hub, the same | 52; 53; 63% | 7; 9; 4% |
| both replicas in another hub, the same | 2; 71; 67% | 0; 0; 0% |
| 25 frames a second, the receiver's port with 5 ms | 22% | 2% |
| into all three routers, with 20 ms; 100 ms | 35; 84% | 2; 4% |
| the same, with `slack_ms = 0` | 12; 92% | 2; 10% |
| out of all three routers, with 100 ms | 56% | 20% |

### With no slack
All outputs ran out of time in the same period, shed together, and left the port idle.

| who sheds when | port with 20 ms | with 100 ms | thread |
| --- | --- | --- | --- |
| each output may run ahead of its pace by a different part of a frame | 12% | 19% | 18% |
| and forfeits credit only by whole frames, to keep its phase | 12% | 16% | 21% |
| **the receiver names the output, in rotation** | **12%** | **14%** | **14%** |

Phases that each replica kept for itself drifted together after every long queue. The rest of the cost was the first 60 ms, in which both replicas sent, and
answered NACKs for packets that were in the queue. So a sudden wait now ends the period's measure early, and holds back NACKs at once.

We took the losses behind a 5 ms queue for too high a budget, and built a margin that grew with each broken frame. It gained 6 points of 46, and was dropped. With slack
the cause was three routers' batches of 40 kB meeting, and smaller batches mended it.

### Routers' ports
We had blamed the schedule's wait. That was the effect. The gateway did go Lean, but the routers then fetched so much that the queue stayed at 95 ms. Receipts were late, so both replicas
fetched, each before its own share had left the queue, and both neighbours answered in full. Shares from neighbours rose from 12 Mbit/s to 100.

| what a router goes by | leases | `slack_ms = 0` |
| --- | --- | --- |
| half the latest round trip to its neighbours, counted as its own lag | 12% | 29% |
| the way in alone, with half answers, and gateways told of full ports | 3% | 1% |
| that, only once the wait has lasted 120 ms | 7% | 13% |
| **or as soon as venues' packets wait too** | **2%** | **10%** |

A round trip cannot tell whose port is full. The second row is the best here, but by it one chance wait on a port that has room would hold back a standby, just when the first
replica might stop. That risk was reasoned, not measured. Making a neighbour ignore a second fetch for 25 ms gained nothing.

### Late frames
Two seeds of `overload` handed frames on 0.05 to 0.17 ms past the tolerance. The receiver had gone by its own clock, to the last microsecond. It now keeps 1 ms in hand.
Late recoveries had three causes: a queue that had gone was believed for two more periods, a frame was shed though nothing waited, and at a very low pace only probes were sent.

Seeds 2,000,001 to 2,002,000 of `overload` now all pass. Live, on eight quiet cores and in turn with the build before, `drills/overload.toml` had 224, 223 and 225 repeats against 227, 226 and 229.
Three runs through a real token bucket, three quarters full and with four stops, had none. The new layouts were run only in the simulator.

## What is left
[congestion.md](../docs/internals/congestion.md#when-a-receiver-or-a-router-is-overloaded) lists the cases that still cost 15% or more. With no slack, a single output costs 15 to 21%, and 60 frames
a second 11 to 16%. A 5 ms queue into all three routers costs 7 to 18%, and 42% at 25 frames a second: gateways took its loss for their paths', and added parity.
[queues-that-stand](queues-that-stand.md) mends that, and the routers' slow workers.

## A test that passed by its seed

With no slack and a port a tenth short of one copy, the test allows 59 repeats of 400. It failed when the catalogue shifted the random draws. On 24 seeds, `d0140889` has 55 to 70 (median 65), and meets the limit on 3.
About 37 cannot fit, and the rest came while both replicas still sent. A sudden queue cuts its period short, so that period has no standing wait, and did not count as the first of two that grow.
It now does, which holds back the standby a period sooner: from 56 to 71 (median 68) down to 52 to 64 (median 60), and from 1 seed within the limit to 9. So 15% is about the mean, and no bound.
The rest would need the standby held back on the first sign, which a hiccup also gives. [lucky-seeds](lucky-seeds.md) does that.
