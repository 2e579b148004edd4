# A burst on a full machine

## The problem

`drills/ten-times.toml` at 1.5 Mbit/s failed on one machine of 32 cores. Its 4,000 switches in a second fill the machine, and then
answers came seconds late and frames repeated. [fewer-turns.md](fewer-turns.md) had found a flat profile.

## How it was measured

The machine was a 32-core virtual one with AVX-512, on which other work kept the load between 25 and 80. Costs varied by a fifth from
minute to minute, so builds were compared by playing them at the same time on the same cores. Packets were counted in the simulator.

- The **quarter** has 20 venues, 20 routers in three hubs, and a burst of 1,000 switches.
- The **tenth** has 7 venues, 8 routers, and a burst of 400.

| the whole drill, every run | repeats | press to answer, median and p99, ms | cores, calm and in the burst | verdict |
| --- | --- | --- | --- | --- |
| before | 3,430 | 979, 1,819 | 24.4, 31.5 | failed checks 5 and 6 |
| a disk core, and less work; 15 s only | 1 | 150, 294 | 21.3, 30.3 | failed check 6 |
| and slow cuts under strain | 0 | 117, 283 | 20.6, 29.9 | **passed** |
| the same | 0 | 499, 1,237 | 21.4, 29.4 | failed check 5 |

The cause of the last run's late answers was not found. Other shows were using the same disk and cores, and one flush of theirs that is
stuck holds up ours. The drill has yet to be played on a machine of its own.

The burst still fills the machine. What changed is that a full machine now does less harm. The cores include the emulator and the
stall watch, and most of their fall is noise: side by side on the tenth, the builds were within 3% when calm.

## Late answers: a core for the disk

To flush a disk that has a write cache, Linux queues work for `kblockd`, an ordinary thread that is bound to the core that asked, or to the
one that took the disk's interrupt. Real-time threads that fill every core shut it out. One flush that is stuck holds up all the others,
which is why the late answers all came at the burst's end. The store's own priority is no help.

| option | result |
| --- | --- |
| Control threads at ordinary priority, on a quarter held to six cores | Workers starved them, and it never recovered: 65,780 repeats. |
| All nodes' threads at ordinary priority | Answers in time, and 174 repeats. Any other program could then spoil a show. |
| The drill holds each node to one core | 22% fewer cores when calm, switched on and off within one whole run. On six cores, in three pairs of runs, the p99 of answers fell from 1,070, 993 and 536 ms to 467, 354 and 295. Repeats were 32, 20 and 9, against 262, 18 and 0. It would help no real node. |
| **Real-time threads keep off the core that finishes the disk's requests, and the store runs there** | The table above. On six cores, with the limit of 16 lifted, the p99 of answers was 268 to 323 ms in four runs. |
| The as-run log's thread runs there too | No better: 292 ms to over 800, in four runs between those. |

The last is a part of the node, since a real router that is swamped has the same trouble. It costs a sixteenth of the cores at most, so
a machine with fewer than 16 does without. Such a machine still answers late while it is full.

## Repeats: slow cuts under strain

On a machine that was just full, most repeats were the first frames of quick cuts. The frames that had been sent ahead were withdrawn, and
the new ones came too late: 30 ms must cover five turns on three nodes. A slow cut withdraws nothing, and has the 80 ms of a
[lease](../docs/slack.md). So a router whose timers keep being late asks for no hold.

| repeats of two tenths at once on four cores | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| always quick | 6 | 174 | 180 | 0 | 205 | 21 |
| slow under strain | 0 | 8 | 182 | 0 | 148 | 0 |

It helps a machine that is just full, and not one that is far beyond that. The price is up to 80 ms for each take while the strain lasts. In the
last two whole runs, warm cuts in one hub took 44 ms at the median and 131 at p99, where they had taken 44 and 66. A frame counts for more.
Kestrel at full rate did not fill the machine, and its warm cuts took 53 ms at most.

## Less work

| packets a second in the quarter, calm and in the burst | before | after | change |
| --- | --- | --- | --- |
| between routers' workers, and to receivers on the LAN | 39,000; 145,000 | 37,500; 102,000 | Fewer fetches of backlogs. |
| receivers' control | 7,000; 8,300 | 3,900; 4,400 | Receipts take two paths. A frame that was only passed is asked for less often. |
| routers' control | 26,700; 45,600 | 23,600; 40,900 | Messages share packets. Ticks share saves. |

Three fifths of the LAN's packets in the burst had been fetches. Each router asked all six of its neighbours for six frames of each
waiting take's camera, every period, before any could have come. And receivers asked 1,800 times a second, on a LAN that lost nothing,
for frames that their replicas did not have yet.

A router now surveys its links every 42 ms, and the plans between use those routes and times. Planning fell from 15% of control threads' time in the burst to 9%.

| not kept | why |
| --- | --- |
| Two paths for a subscription whose frame is over 200 ms ahead | It saved 5% of those packets. |
| Two paths for the schedule's reports | Not built. The lead counts on every path, and it would save a twentieth of the control packets. |
| Two paths for answers and views | It saved 2,000 packets a second in the burst. But a desk's links are idle, and would take 3 s to show that both paths had been cut. |
| tcmalloc or jemalloc | 6% and 1% in the burst, in one pair of runs each. Taking a block from mimalloc's list misses the cache, which is 9% of control threads' time. |
| One mechanism for all that asks and retries | Not built. It would save no turn and no packet. |

**Wrong guess:** that fewer packets would save cores in proportion. They saved almost none when calm, since a router's control thread still takes a turn
at every holdoff. A longer holdoff would add to every warm cut.

## Cold cuts in three hubs

Kestrel's p99 from press to cut is made of cold cuts in its three-hub production. A warm one there takes about 275 ms, which is
the lead and the wait for a tick. A cold one takes the way from the desk to the farther replica, that replica's way to the venue, and the whole delay.
For a replica in another hub, the owner took the venue's *slowest* path, although requests go on all. It now takes the second quickest, as it does for its own hub.

| Kestrel with 8 cameras a venue, mean of 16 simulated seeds, ms | cold in three hubs, median | all, p99 |
| --- | --- | --- |
| the slowest path | 322 | 355 |
| **the second quickest** | 310 | 342 |
| and land sooner, leaving the first frame 110 ms of slack | 292 | 334 |
| or only 80 ms | 284 | 328 |

None repeated a frame, there or with bursts of 110 ms of jitter. The last two were left out all the same. They make a venue send a frame or two
at once for each cold cut, with less slack, just when a burst has filled its paths and its cores.
