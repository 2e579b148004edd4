# Separate machines

## The problem

A drill on one machine has one clock, one disk and one kernel, and its power cut is a SIGKILL that loses no write. These runs
put each node on its own virtual machine, and judged the show with `framelock rehearse`.

| | |
| --- | --- |
| machines | Firecracker guests on shared AMD EPYC hosts. Their speeds differ by up to a factor of two |
| network | A tunnel in user space, on the guest's own cores, with an MTU of 1500. Seven sites, 20 to 80 ms apart, with 0.5% loss each way. A pair's paths all take the same tunnel |
| clocks | chrony held them to the operators' machine: 0.05 ms RMS on the three that were looked at. The judge allowed its default 2 ms |
| disks | A power loss drops the store's unsynced writes. The record was on a disk that keeps them |
| operators | On one more machine, over TLS, with no delay to any desk |

## The first eight runs

All have a delay of 200 ms and `coded` protection. Kestrel's shape is 23 nodes. Ten times is 184, with its 12 hubs and 80
venues spread over the seven sites, so some pairs have no delay between them.

| run | build | show | cores a machine | Mbit/s, fps, paths | seconds | faults |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `4d8a728` | Kestrel | 4 | 5, 50, 4 | 40 | none |
| 2 | `782297a` | Kestrel | 4 | 5, 50, 4 | 150 | the list below |
| 3 | `0b08abb` | ten times | 1 | 0.25, 25, 2 | | It never began: see "What had to be fixed" |
| 4 | `0b08abb` | ten times | 1 | 0.25, 25, 2 | 70 | 4,000 switches in a second, a router killed amid them, then a hub's seven routers lose power |
| 5 | `1205517`* | Kestrel | 1 | 0.25, 25, 2 | 70 | the same with 400 switches, and the hub killed |
| 6 | `1205517`* | Kestrel | 4 | 5, 50, 4 | 130 | `madrid/r1`'s machine is destroyed, and a new one with an empty disk starts 76 s later |
| 7 | `b31cfad` | ten times | 2 for routers and receivers, else 1 | 0.25, 25, 2 | 70 | as run 4, but the router loses power 3 s before the burst, and is back after it |
| 8 | `b31cfad` | Kestrel | 4 | 5, 50, 4 | 170 | as run 6, 59 s later. Then `madrid/r2` loses power, so that the new machine must vote. Routers that restarted ran `98dd1a8` |

\* With one line changed in `venue/pressure.cpp`, which `4b41cd7` supersedes.

Run 2's faults, in order: a router cut off for 4 s; one paused for 3 s; a disk held to 20 operations a second; a venue's host clock
stepped an hour ahead and back; a timekeeper's stepped an hour behind and back; a full disk (29 writes failed); a power loss amid 800 switches
in 2 s; London and Madrid parted; Helsinki unheard in London; London's routers losing power; then all nine, within 1.2 s. A stepped host
also stamps the record, so the exact hour was taken off those stamps before judging. As in `hard-day.toml`, it expected 98% of switches acknowledged.

| run | pictures | wrong, mixed or misplaced | repeats with no excuse | skipped | left late | press to cut, p99 | verdict | with stalls excused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 76,684 | 0 | 0 | no | 0 | 364 ms | **passed** | passed |
| 2 | 272,030 | 0 | 14 | yes | 0 | 363 ms | failed | failed, 2 repeats |
| 4 | 668,126 | 0 | 253 | no | 1, by 6 ms | 394 ms | failed | passed |
| 5 | 66,309 | 0 | 0 | no | 0 | 386 ms | **passed** | passed |
| 6 | 248,408 | 0 | 36 | no | 1, by 14 ms | 365 ms | failed | passed |
| 7 | 668,264 | 0 | 119 | yes | 1, by 5 ms | 390 ms | failed | passed |
| 8 | 324,412 | 0 | 248 | yes | 1, by 9 ms | 364 ms | failed | failed, 65 repeats |

Checks 2, 3 and 5 held in every run, through every power loss. The last column is worth little: a stall on any machine excuses
every stream, and run 7 had 1,880. So the verdict is the one without them, and each repeat was matched by a script with the stalls
of its own receiver, replicas and venue.

## Why they failed

| run | repeats | cause |
| --- | --- | --- |
| 2 | 14 | At two moments a receiver was slow to take in copies that had left on time. Stalls were noted on it at one. At the other, both replicas' copies took 27 ms over the LAN |
| 4 | 135 | A replica stalled and sent nothing, mostly in the burst. Those that were looked at counted the frames as `late`, not `unsealed`. On one core the control thread goes ahead of the worker, and both ahead of the tunnel |
| 4 | 118 | All but one had left both replicas. 107 met a stall of the receiver, a replica or the venue, and 11 met none |
| 6 | 36 | 33 came while `madrid/r1` was gone, at two moments when one of the remaining routers stalled. Three came 1.5 s after it restarted, and had left both replicas |
| 7 | 119 | 61 at stalls of two receivers, and 58 at a stall of one busy venue. With two cores, the burst cost none |
| 8 | 65 | With `madrid/r1` gone, Madrid had only London's replica. It sent on time, and London's receiver was clean, but its copies took up to 155 ms over a link of 40 |
| 8 | 183 | Stalls of receivers, and of routers while `madrid/r1` was gone. Simulations were loading 46 other machines at the time |

No repeat fell at a fault itself. But a fault uses up the spare: with one router of three gone, a stall of either other stops the schedule.
Runs 6 and 8 spent a minute like that. A router should have two cores at least, and these promises need machines that do not stall.
[soak.md](soak.md) has what the stalls are.

## Does a node cost more in a bigger show?

Runs 4 and 5 had the same kind of machine and the same rate. These are the process's own cores, as the median and the most, over
30 s before any fault, and its resident memory.

| role | Kestrel, cores | ten times, cores | Kestrel, MB | ten times, MB |
| --- | --- | --- | --- | --- |
| venue | 0.043, 0.056 | 0.043, 0.113 | 42, 42 | 44, 53 |
| router | 0.076, 0.108 | 0.113, 0.175 | 39, 39 | 43, 46 |
| receiver | 0.044, 0.049 | 0.065, 0.083 | 37, 37 | 42, 43 |
| desk | 0.020, 0.021 | 0.036, 0.075 | 41, 42 | 49, 183 |

Press to cut is 1.02 times Kestrel's, and median memory at most 1.2 times. The largest desk was the one that had answered `framelock status`
for all 184 nodes; in run 7 none did, and the largest had 48 MB. A receiver has 2.5 times the streams and a desk 2.5 times the operators, so
both are cheaper for their work. **The router is not.** It makes 7.5 replicas against 6.7, and costs 1.5 times as much, or 1.3 times for
each replica. It was not profiled. The likely cause is that it keeps links to 80 venues and not 8.

## Five more, with cheaper nodes

These followed the work in [ten-times.md](ten-times.md) and [slow-wake-ups.md](slow-wake-ups.md). All are at 50 frames a second on four paths.
No machine ran the stall watch, since it starves a node at the very moments that it is meant to excuse. So nothing is excused.

| run | build | show | cores a machine | Mbit/s | seconds | faults |
| --- | --- | --- | --- | --- | --- | --- |
| 9 | `a0ce736` | Kestrel | 4 | 5 | 150 | as run 2, but the nine routers lose power over 4 s |
| 10 | `a0ce736` | Kestrel | 4 | 2 | 170 | `madrid/r1`'s machine is destroyed, and a new one starts 66 s later |
| 11 | `1fb401e` | Kestrel | 4 | 2 | 150 | as run 9 |
| 12 | `fb38e71` | Kestrel | 4 | 0.25 | 70 | a router loses power amid 400 switches in a second, and then a hub's three do |
| 13 | `fb38e71` | ten times | 2 | 0.25 | 70 | a router loses power 4 s before 4,000 switches in a second, and restarts about then; later a hub's seven lose power |

| run | pictures | wrong, mixed, misplaced or skipped | repeats with no excuse | left late | press to cut, p99 | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 9 | 266,798 | 0 | 86 | 1, by 12 ms | 362 ms | failed |
| 10 | 324,862 | 0 | 0 | 0 | 363 ms | **passed** |
| 11 | 266,564 | 0 | 2 | 0 | 360 ms | failed |
| 12 | 132,389 | 0 | 5 | 0 | 361 ms | failed |
| 13 | 1,335,354 | 0 | 0 | 0 | 370 ms | **passed** |

In run 9, 82 repeats came while London had only Madrid's replica, whose copies left on time and came up to 50 ms past the window. They were
more than 14 ms later than usual in 26 of the run's seconds, most with no fault in force, so that machine's tunnel could not carry the rate. At 2 Mbit/s
they never were. In runs 11 and 12 the repeats are three instants. At each, the copies that were looked at had left both replicas on time, and took
29 to 37 ms over the receiver's LAN. A receiver that waited 5 ms more would have saved only those of run 11.

| role | run 12, cores: median, most | run 13 | for the same work | run 12, MB | run 13 |
| --- | --- | --- | --- | --- | --- |
| venue | 0.040, 0.066 | 0.037, 0.130 | 0.9 | 46 | 51 |
| router | 0.082, 0.141 | 0.105, 0.174 | 1.14 for each replica | 42 | 49 |
| receiver, with 2.5 times the outputs | 0.060, 0.070 | 0.128, 0.155 | 0.85 | 41 | 56 |
| desk, with 2.5 times the operators | 0.032, 0.039 | 0.048, 0.121 | 0.6 | 38 | 48 |

## What had to be fixed

`rehearse play` with 600 operators spun for most of a minute, and then gave up on the desks. It read the show file again for each operator
(`b5a0153`), and the system's certificates again for each socket (`261d3d7`). It now starts in a few seconds. A drill has no TLS, so none had shown this.
