# A world Saturday, and its slices

The target is not met. This says how far it got, and what stands in the way.

## Why it is slow to simulate

A run of 2 s, with its start, took 128 core-seconds. The simulator, the link model and the judge were about 12% of the samples by name. The rest is flat: the product's walks over each
flow, in 130 nodes that share one core's cache.

**A wrong guess** was sound. `--mbps` left the venues' mixes alone, so any low rate still carried about 7 Gbit/s. They now scale too. With two copies fewer in the simulator, that gave only 110 core-seconds.
So the cost is by the flow and not the byte, and the whole drill takes about an hour. For tracing we used a small copy: 13 venues, 47 cameras and 27 outputs, with every hub and event.

## Simulated

One seed. Pictures and sound are both judged.

| run | repeats with no excuse | what else failed |
| --- | --- | --- |
| whole, the first 53 s, at a hundredth of the rate | 0 of 522,534 | local cuts, 110 ms at p99. A press at a dead desk. 32 cores for 27. Bytes, which mean nothing at that rate |
| small, all 180 s, at a fiftieth | 0 of 239,373 | local cuts, 162 ms. Two mistakes of the drill and the judge, below |
| small, 53 s, at a fiftieth, after the mends | 0 of 68,668 | nothing, with no limit on bytes |
| small, 18 s, at a third | 21 of 22,500, and 18 on the new plane | 3.2 times the bytes |

### Two stops at once lose frames

One scanned camera of 100 Mbit/s on twin gateways, 40 s, with each machine stopping about every 2 s:

| repeats | four paths | two paths |
| --- | --- | --- |
| only gateways stop | 0 | 0 |
| only routers stop | 0 | 0 |
| both | 6 | 13 |

Each twin sends a slice once, to one of three routers, and the delay has no time for a resend. With one twin and one router stopped, a third of the frame is missing.
A pair of twins is stopped 2.6% of the time, and one of three routers 3.9%. Together that is 0.1% of frames, which is what the small copy lost. Its repeats were not traced one by one.

No code can meet the target here. Either twin may stop unannounced, so each must send a whole frame: 2 times the bytes, where the target has 1.6. To outlast a router as well,
each must send 1.5 frames over three holders: 3 times, before headers and loss. Six holders would need 2.4. The other cure is a delay with room for a resend.

### Leases made cuts slow

A quick cut needs every lease holder's promise. One of a pair of receivers is stopped 2.6% of the time, which is above p99. But at these delays no frame reaches the hub before its tick is closed, so a lease had
nothing to send ahead. A production now gives leases only if some camera's frames can come that early.

| local cuts in the small copy, p99 | ms |
| --- | --- |
| leases | 158 |
| `slack_ms = 0` in the file | 52 |
| the new rule | 50 |

A production with a little slack still leases the full 80 ms. Shortening that to its slack would change the schedule's state, and was not tried.

### Mistakes of the instruments

- The judge knew nothing of spares. Any drill that kept a router away for 30 s failed on the spare's copies.
- It owed a carried camera before its production was added, and after it was removed.
- The drill did not excuse the receivers of the hub that it killed.
- Live, a reload was sent 1 s after a node's start. On a full machine the node had not yet blocked the signal, and died of it.

## Live

The whole drill was not played live. The small copy, at a tenth of the rate, filled its eight cores and had 1,905 repeats. So the whole probably fits 32 at no rate.

The slices ran for 20 s at their full rate, three times each, on a quiet 32-core EPYC. This was 24e827e8, part of the way to the new plane, when nodes had half their earlier workers.

| | passed | repeats | nodes' cores | repeats at 59.94, with 64 channels |
| --- | --- | --- | --- | --- |
| `many-matches` | 3 | 0 | 22.4 to 23.0 | 120,624; 120,403; 118,617, on a full machine |
| `long-haul` | 0 | 952; 134; 124 | 9.4 to 10.1 | 1,504; 1,220; 997 |
| `busy-hosts` | 0 | 4,216; 3,366; 3,810 | 18.9 to 21.3 | 15,766; 16,356; 17,818 |
| `uhd` | 0 | 10,266; 10,236; 10,100 | 17.6 to 17.8 | 11,583; 11,706; 11,537 |

The emulator took 0.6 to 1.9 cores. In the simulator, with work that takes no time, all eight pass at the full rate with a few cameras each. So the failures are of speed.

### Workers

Three failed with a third of the machine idle, so single threads were full. Halving the workers had gained 5 to 13% of their time in a third of Kestrel. Now they are halved only while that
leaves them at most half full, and never with cameras of 1 Gbit/s. Simulated for 3 s on 31 cores, with work that takes time:

| | half the workers | now |
| --- | --- | --- |
| `long-haul` | sheds carried cameras, and cuts take 299 ms, as live | passes |
| `busy-hosts` | passes, unlike live, where it took 1.8 times the model's cores | passes |
| `uhd` | 32 repeats | 18 |

`uhd` has 16 repeats with 8 workers at each router, and 11 with 16. It has none with 16 at the gateway too. All that were listed are of one camera.
The likely cause is that frames fall on workers by a hash, so that several large ones meet on one, with 11 ms in hand. Dealing them by load was not tried.

## `framelock check`

| usual figure, against what was measured | venues' lines | a router's cores |
| --- | --- | --- |
| 12 carried cameras, calm | 7.9 for 7.8 Gbit/s | 3 for 0.25 |
| half of `long-haul`, with a path cut for 3 s of 8 | 29.4 for 23.6 | 5 for 1.0 |
| a quarter of `busy-hosts` | 15.9 for 7.5 | 5 for 0.6 |
| a quarter of `uhd` | 29.2 for 13.7 | 6 for 0.8 |

It counts a different camera on every program and preview, which those drills do not have. Its cores are whole ones, for the bursts, on a processor of half the speed. They are far from within
a fifth of the mean. They were not lowered, since the slices failed on threads whose mean load looked safe.
