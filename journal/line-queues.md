# A limit and a queue for each path to each site

## The problem
6.0.0 had one shaper for each path, under the sender. It had one rate for all hubs, took batches that were already sealed, and knew neither their priority nor their deadline.
The test of the media plane found five bugs there: [a stated line that was overrun](bug-one-rate-for-all-hubs.md), two ways to be paced for another hub's line, [frames that left late](bug-shaper-sends-late.md), and [twins that sent twice the capacity](bug-twins-overrun-their-line.md).

## Options
| option | verdict |
| --- | --- |
| Keep the shaper under the sender, with a queue for each site and a deadline on each batch. | Not built. It seals and copies what it then drops, and the sender cannot say when a frame has left. |
| The sender waits for credit, with no other queue. | Not built. One batch serves several hubs and paths, so the thinnest line would hold up all of them. |
| The sender asks for each lane. A batch with no credit waits unsealed, in a queue for that path and site. | Chosen. Lanes that have credit still share one sealing. One that has waited is sealed again, by itself. |
| Stamp a packet when it leaves. | Not built. The hub would see no queue, and three of the gateway's signs rest on that. Packets bear the time of their turn, as before. |

The control thread publishes the limits of every site at once, and not only of those that are being sent to. So a new peer meets the right limit with its first packet.
On a path with no limit, a batch tests two bits of that table, where it read two atomics. A job is now held by a shared pointer, which is moved and not copied there. Neither was timed.

## Rules of the queue, and why
- **On air first.** With eight carried cameras on a line for three, the camera on air lost 14 frames with one worker, and 284 with three. It now loses none.
  Workers have no common queue. What is on air wakes at a third of a burst's credit and the rest at a half, so it gets there first.
- **The gateway reads its own queue.** The hub judges a queue by its quickest packets, and those are now the ones that went ahead. So workers report the wait too.
- **A second copy goes last first** once the queue is behind. On two paths both carry the same data, so dropping the end of each frame dropped the same symbols twice.
  With this and the order of turns, the later test of an unstated policer cost one output 3 frames, in the seed in which it had cost 18.
- **5 ms in hand** behind a queue that stands. Without it every frame ended at its very deadline, and on a busy machine 5 of 263 left 2 to 4 ms late.

## What failed
- **The wait of the oldest batch as the queue's length.** An idle camera waits for all that is on air, so its wait is several times the queue. A router's return then shed carried cameras on a line with room. The wait is now capped by the time that all waiting bytes need.
- **Ordering by expiry,** by reading. All of one camera's frame then goes before any of another's that is a microsecond later, and the drops fall on one. The order is that of the turns.
- **Drawing the random drills' lines with the wrong seed.** The routers were then placed otherwise, and 7 shows of 100 had a line of 5 Mbit/s where their media went. 6.0.0 passed four of those, by overrunning it.
- **Letting an idle batch wait past 100 ms** while the whole queue is shorter. In seed 1089 below, carried frames are dropped from queues of about 30 ms. With that change it lost 89 of them, against 59 before, and no seed was mended. It is not kept.

## Against 6.0.0
`framelock simulate lines`, on seeds 2000 to 2299, with each drill's file played by both builds. 6.0.0 cannot read the 34 that have bit errors.

| | runs | failed |
| --- | --- | --- |
| 6.0.0 | 266 | 10 |
| now | 300 | 3 |

The aim was that none should get worse, and it is missed: 6.0.0 passes those three, and also seed 1089 of an earlier sweep of 160. In that sweep seeds 1004, 1037 and 1038 failed in both builds.

| seed | what fails |
| --- | --- |
| 1089 | Carried frames, amid cold takes, with a path out and a line of just `check`'s worst rate. Nothing on air repeats. |
| 2256 | A carried camera loses 41 frames, amid 20 takes a second. Nothing on air repeats. Its twins keep to a line that is stated and not enforced, which 6.0.0 could overrun. Not traced. |
| 2101 | A carried camera and 7 frames of sound, 3 to 7 s after a policer has gone. That fits the wait of a found limit. Not traced. |
| 2279 | Not examined. |

## Not done
- A worker that wakes late still loses the line's time, since catching up needs bursts of over 0.6 ms. While the host stole much of the machine, a Lean load of 80% of its line lost 989 and 61 frames in two runs. In a third, on a calmer machine, the script passed.
- Several routers of a hub, and several venues on the line into one, each keep to the whole capacity. No fixed share is right, since one router may take over all the outputs.
- Probes and messages pass no shaper. Full-size fillers to all of a hub's routers leave in one turn, and can overdraw a bucket of 1 ms on a line of 60 Mbit/s. That took 4 packets in 5 s, and no frame. Spreading them out would change the timing of every link.
