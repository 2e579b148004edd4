# The match test

## The problem

Before twins and slack, Kestrel's shape on [separate machines](separate-machines.md) passed one run in four, and those runs
lasted minutes. They were also judged by the nodes' own records, which end at the receiver. A broadcaster counts what comes out of the
cable, for a whole match. [docs/benchmarks.md](../docs/internals/benchmarks.md#the-match-test) has the method. Its checks were written from the manual alone.

## The three runs

They ran side by side at `88fd776`, on 48 machines each, and were the first hour-long runs made. The productions had the default
slack: leases for the four that are in one hub, and none for `world`. **All three passed, with nothing counted apart.**

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| frames judged, in 40 streams for 3,600 s | 7,200,000 | 7,200,000 | 7,200,000 |
| **repeated, skipped, late, damaged, mixed or wrong** | **0** | **0** | **0** |
| counted apart, with both twins out | 0 | 0 | 0 |
| faults on a path, gateway, router, receiver | 55, 23, 22, 20 | 67, 18, 18, 17 | 60, 16, 23, 21 |
| those that killed, paused or isolated a node | 39 | 30 | 29 |
| takes acknowledged, refused, unknown | 23,304, 615, 0 | 23,525, 571, 0 | 23,518, 498, 0 |
| frames that one leg lacked, and the other brought | 28,703 | 19,296 | 24,417 |
| frames that one monitor lacked, and the other had in time | 402 | 453 | 480 |
| from playout to whole at one monitor: median, p99, p99.99 | 2, 5, 12 ms | 2, 5, 12 ms | 2, 5, 11 ms |
| stalls over 10 ms; the longest | 90; 101 ms, on a monitor | 119; 29 ms | 128; 33 ms |
| beacons over 20 ms late within a site; the latest | 667; 97 ms | 629; 92 ms | 729; 96 ms |

Every refusal was of an exact take, some of which ask for a frame that has already left. No node exited by itself.

| | |
| --- | --- |
| machines | Firecracker guests on shared hosts. Routers had 4 cores, monitors and desks 1, and the rest 2. The median load was a quarter to a half |
| network | A tunnel in user space, with an MTU of 1500. Sites were 20 to 80 ms apart, with 5 ms of jitter and 0.5% loss each way |
| clocks | chrony held them to one more machine. After the start it logged no correction over 1 ms |

## Again, after the speed work

The standby, frames dealt by deadline, cold cuts and the new rules for twins had never run on separate machines. Three more hours ran side by side
at `16c75a0`, on machines of the same kind. That build lacks the OCB cipher, cascades, NMOS and the last mends. **Two passed and one failed.**

| | seed 4 | seed 5 | seed 6 |
| --- | --- | --- | --- |
| bad frames of 7,200,000 | **1 repeat** | 0 | 0 |
| counted apart | 0 | 0 | 0 |
| takes acknowledged, refused | 23,182, 546 | 23,415, 550 | 23,801, 522 |
| stalls over 10 ms; the longest | 225; 47 ms | 294; 33 ms | 217; 42 ms |

The repeat was on one output in Madrid, at both twins, 0.28 s after a killed router of that hub was started again. No stall or late beacon
lies beside it. [a-routers-return](a-routers-return.md) tells of the search for its cause, which found two faults and proved neither to be this one.

Two trials came first, with a fault every 8 s, on a build from before that speed work was merged. Seed 201 ran for 10 minutes and seed 202 for 40.
Their 375 faults cost no frame.

## A third time, on smaller machines

Three more hours ran side by side at `0dc8740`, with both of those mends. Each had 75 cores, where the earlier ones had about 105. Routers had 3, or 4 in Madrid,
receivers 2, and all others 1. Each pair of sites had up to 10 ms of jitter on its round trip. **Two passed and one failed.**

| | seed 7 | seed 8 | seed 9 |
| --- | --- | --- | --- |
| bad frames of 7,200,000 | **1 skipped** | 0 | 0 |
| counted apart | 0 | 0 | 0 |
| faults that killed, paused or isolated a node, of 120 | 24 | 39 | 32 |
| takes acknowledged, refused | 23,292, 544 | 23,454, 504 | 23,150, 532 |
| frames that one leg lacked, and the other brought | 10,211 | 28,849 | 18,305 |
| from playout to whole at one monitor: median, p99, p99.99 | 2, 5, 20 ms | 2, 5, 21 ms | 2, 5, 16 ms |
| stalls over 10 ms; over 80 ms | 11,222; 257 | 11,360; 121 | 12,199; 97 |

There were about fifty times as many stalls as before. Over 95% were on the machines of gateways and cameras, which one core barely served. Those cost no frame.

The skipped frame was on `fi/out6`, at 3,473 s, with no fault in force. Two things met:

- Helsinki's first receiver stalled from 15 ms before that frame's playout until 13 ms after. Its leg lacked the frame on every output. Its log says that it was
  held up while it sent this one, so it had the picture.
- The second receiver had not stalled, and sent that frame of every other output. For this one it raised `leg_silent`, so it had no picture that it could play. It was the frame
  after a cut, whose take had been pressed 141 ms before it was due.

**Why the second lacked it is not known.** No router stalled or raised `camera_late`, and no beacon to it was late. A quick cut withdraws the frames that were sent
ahead, so this one had little slack. The network had paused for 9 ms at both receivers, 0.3 s before, which may have closed the budget and so held back the new copies.
That is a guess: the test keeps no node's counters, and no log says why a twin lacked a frame. Both would be needed to trace the next one.

Two trials came first, on the same sizes, at `f92e821` with more logging. Neither had a bad frame.

| seed | seconds | faults |
| --- | --- | --- |
| 301 | 415, stopped early to add logging | 72, one every 6 s. 56 were kills, nearly all of routers |
| 302 | 480 | 96 kills of Madrid's routers, one every 5 s |

## On one host

`one_host.py` runs the 48 machines as network namespaces, with the same timetable and judge. The match itself took about nine of 32 cores. All but the last of these runs were of `9bda472d`,
and all were beside builds and other tests. **No hour has been judged whole in this way,** so seeds 4 and 7 are still untraced.

| seed | seconds | bad frames | why |
| --- | --- | --- | --- |
| 401 | 60, of which 25 were judged | 8,463 repeats | Each machine had two cores, and those of one region's cameras were taken by another test's real-time threads |
| 402 | 60 | 5,038 repeats | The same. A higher share of time did not help against those |
| 403 | 60 | 0 | Four cores for each machine, away from that test |
| 4 | stopped after 870 | 318,182, and 175,335 counted apart | The host's load reached 490. There were 5,642 stalls over 80 ms, and the longest was 45 s |
| 4 | 3,600, of which 3,020 were judged | 5,331,219 of 6,040,000, and 43,920 counted apart | `d572583d`, kept to 12 cores of its own, which were never idle when read. There were 19,137 stalls over 80 ms, and the longest was 330 s |

In the first run of seed 4 none was a wrong frame, and no node exited. All but 491 came in the first 660 s. The few moments that were read each had both of a region's camera machines stalled. The rest were not traced.
In the second, too, none was a wrong frame and no node exited, and each of 23,728 takes had a definite answer. The cameras' own processes stalled for seconds at a time. Its frames were not traced one by one.
The test needs a host that does little else, and 12 cores are too few.

## The trials before the first three

Each fault came 8 s after the last, and `slack_ms` was 80. **Three of the four failed.**

| seed | build | seconds | bad frames | cause |
| --- | --- | --- | --- | --- |
| 102 | `03e59fe` | 104 | 40 late | Not known. The second monitor was deaf, and there were no beacons yet |
| 103 | `03e59fe` | 104 | 52 late | The same. Most fell in the same second as seed 102's, on other machines |
| 104 | `cd42899` | 80 | 0 | |
| 105 | `cd42899` | 80 | 12 late | The network stopped for both of London's receivers at once. All their beacons, in and out, took 18 to 25 ms, and no core stalled |

The first guess was that commands sent to the machines had caused the late frames. The beacons then showed such stops when none was
sent: for about 12 s, machine after machine lost its network for 20 to 80 ms, some of them together. That probably explains seeds 102 and 103 too.
Nothing was changed to avoid it, and the stall watch cannot see it, so it would have failed an hour's run just the same.
**The three passes therefore owe something to luck.** Slack covers the way to a receiver, but a frame has only one period to get from
both receivers to the device. Twins need networks that do not stop together.

## Keeping the test's own machines out of the verdict

| option | why not, or why |
| --- | --- |
| Excuse frames when a monitor or a camera's machine stalls | Stalls come to many machines at once, so this hides the very moments that matter. It was not built. |
| One monitor, and count everything | Seeds 102 and 103 were in effect this. In the three hours, one monitor or the other lacked 1,335 frames that had left in time. |
| Two monitors, and two machines for each camera | Chosen. A stall of either changes nothing, and there is no excuse to get wrong. |

## Proving the test

`monitor_test.py` plants each kind of bad frame in the packets. In seed 1's record, moving one acknowledged take by a frame gave exactly one
`wrong`. `--plants` ran three times on the machines. The first two found faults of the test: mirrored packets had wrong checksums, so
the second monitor saw nothing; a port was taken; and the mended checksums broke the planted delay and damage. The third, with the same code as the hour's runs:

| planted | seen |
| --- | --- |
| both of a venue's gateways paused for 1 s | 469 repeats counted apart, and 45 that counted |
| all of Madrid's paths cut for 1 s | 786 repeats |
| both of a hub's receivers paused for 0.2 s | 120 skipped, counted apart |
| both legs 25 ms late for 0.5 s | 346 late, and 60 more counted apart, at stalls of both receivers while the plant was set |
| 90% loss on both legs | 275 partial, 25 skipped |
| a byte changed in a tenth of the legs' packets | 160 damaged, 111 unlike, 15 mixed, 1 misplaced |
| both monitors paused; one isolated; one camera machine paused | nothing |

## What this does not show

- In the first three hours, the hosts were quiet. Four stalls in five came in the first 20 minutes, and none on a node's machine was long enough to use up the slack.
- Cameras were locked, and sent each frame at once. None ran free.
- A pair of sites had one delay for all four paths, and no burst of takes was made.
- Frames were 2,560 bytes, which cost far more protection than real ones. In a trial, Madrid's receivers each took in 100 Mbit/s for 16 Mbit/s of
  pictures, and its busiest router sent 165. That router's tunnel used up to four fifths of a core.

## The rules and faults at 4.0.0

Each layer of each output is judged frame by frame, at each hub that it is delivered to. One bad frame fails the run.

| a bad frame is | when |
| --- | --- |
| `repeat` | It is marked as a repeat. |
| `skipped`, `partial` | None of its packets came, or only some. |
| `late`, `early` | It was not whole within a period of its playout, or began over half a period before. The time across the LAN counts. |
| `wrong` | Its camera is not the one that the acknowledged takes name. |
| `mixed`, `misplaced` | Its rows are from two pictures, or its picture is not that of its timestamp. |
| `damaged`, `misnumbered` | A pixel differs from the camera's, or the sequence numbers break. |
| `unlike` | The legs had different packets under one sequence number, so another device might have shown a mix. |

A run also fails if a node exits by itself, a take gets no definite answer, or one take in ten is refused.

No stall is excused. One thing is counted apart: a frame that is repeated, missing or late when both of its gateways, or both of its
receivers, were out together for 10 ms or more. A machine is *out* while a fault has killed, paused or isolated it, or while a
real-time process on one of its cores is kept from waking. Machines also send each other beacons within a site. The judge
prints late ones beside each bad frame, to explain it, but they excuse nothing.

The test's own machines may stall too, so each has a double:

- Two machines send each camera's very same packets, and the gateway's packet filter gives both one source address.
- Each receiver's packet filter copies its leg to a second monitor. A monitor that stalls can only lose a packet or
  stamp it late. So a frame is missing or late only if it is so at both, and anything else that either sees counts.

### The faults

Each is drawn from the seed, and lasts 0.5 to 5 s. Every machine follows the same timetable by its own clock.

| on | kinds |
| --- | --- |
| one path of one site, both ways or one | cut; 20 to 200 ms of delay or jitter; up to 30% of packets lost, duplicated or corrupted |
| one gateway, router or receiver | killed, half the time losing its store; paused; isolated; its disk stopped or full; its clock stepped by 1 s to an hour |
