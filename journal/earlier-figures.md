# Figures of earlier builds

[performance.md](../docs/performance.md) has today's, and says how they are measured. **†** marks a run from a round in which the machine's cores waited for the host for over 50 s in all.

## Kestrel before 6.0.0
This section and the next are of 9f881e6f, on a 32-core EPYC virtual machine without AVX-512.

`drills/kestrel.toml` has 192 cameras at 300 Mbit/s, 30 outputs and three hubs. A path is cut, and a router dies amid 400 takes in a second.

```sh
bench/drill_figures.py build/framelock drills/kestrel.toml
```

It passed **three runs of three**, with no repeat and no stall, on a quiet host.

| press to cut, p99, ms | venues' bytes / needed | GB between hubs | cores of all nodes |
| --- | --- | --- | --- |
| 354 | 2.19 | 5.1 | 8.4 |
| 362 | 2.19 | 4.7 | 8.9 |
| 361 | 2.19 | 4.7 | 8.4 |

At 3.0.0 the slowest cuts were to cameras that nobody previewed, in the production that spans three hubs.

## Every camera before 6.0.0
`drills/every-camera.toml` brings all 192 cameras to one hub. **At its 300 Mbit/s it sheds on this machine**, which would need about 32 cores for it. At 200 it passed three runs of three.

```sh
bench/drill_figures.py build/framelock drills/every-camera.toml --mbps 200 --duration-s 22
```

| s until every camera was sent | repeats | press to cut, p99, ms | cores of all nodes |
| --- | --- | --- | --- |
| 1.5, 1.5, 1.7 | none | 55 in each | 22.2, 21.9, 22.3 |

## At `bdda7323`
At bdda7323, Kestrel takes 0.93 of the cores that it took just before, and `every-camera` at 200 Mbit/s takes 0.87. Those are three short runs each, in turn. These are single runs:

| drill | cores of all nodes | result |
| --- | --- | --- |
| `kestrel` | 8.7 | passed |
| `long-haul` | 11.7 | passed |
| `quickest-paths --delay-ms 80` | 2.2 | passed |
| `every-camera`, at 300 and at 260 Mbit/s | 24.2 and 23.2 | shed, after 15 and 20 s |
| `768-flows --mbps 175` | 18.4 | shed in its jitter |
| `uhd` and `busy-hosts`, for 8 s | 24.2 and 23.9 | hundreds of repeats |

The [journal](workers-stay-on-their-cores.md) has more runs, and [where the time goes](where-the-time-goes.md). `ten-times` has yet to pass on one machine, and was not run at 6.0.0.

## Real RTP at 4.0.0
These figures are of 4.0.0. The first two rows are from 8 cores of a busy Xeon virtual machine with AVX-512, and the others from a quiet 32-core EPYC one.
[Benchmarks](../docs/internals/benchmarks.md#running-one-program) says how to build the programs.

| show | command | three runs |
| --- | --- | --- |
| 24 cameras in and 5 outputs out, at 300 Mbit/s | `rtp_show bench/rtp_show/one-venue.toml` | 1.64, 1.67 and 1.66 cores for all nodes, and no repeat |
| paths of 50 to 80 ms with 1% loss, the quickest cut, at a delay of 88.7 ms | `rtp_show bench/rtp_show/last-packet.toml --window-ms 0.2` | 107.9 ms from capture to the last packet out, and no repeat. The default window adds 9.8 ms |
| Kestrel with RTP at both ends | `rtp_show drills/kestrel.toml --duration-s 12` | **It does not fit** beside 13.6 cores of instruments. The nodes got 16.8, 16.4 and 16.9 cores, and 25 to 31% of frames aired |
| one protected camera of test signal | `one_camera framelock --delay-ms 200`, `one_camera rist` | 0.126, 0.125 and 0.134 cores, which is 1/14 of bonded RIST's |

## In the simulator at 3.0.0
These figures are of 3.0.0.

```sh
framelock simulate drills/jittery-lan.toml --runs 200
framelock simulate storm --seed 9100001 --runs 200
```

| drill | seeds that passed |
| --- | --- |
| `jittery-lan`, `sick-routers` | 200 of 200 each |
| `loss-in-runs` | 199 of 200. The other had one repeat |
| each of the 15 [kinds of random drill](../docs/internals/simulator.md#random-drills) | 200 of 200 |

## Kestrel at 3.0.0
`bench/drill_figures.py build/framelock drills/kestrel.toml`, on a 32-core EPYC virtual machine without AVX-512. A busy host kept the cores waiting for over 50 s in all.

| figure | quiet host | busy host |
| --- | --- | --- |
| runs that passed | 5 of 5 | **0 of 3** |
| repeats | 0 in each | 2,126, 4,186, 13,960, and 11,000 to 44,000 frames lost in stalls |
| press to cut, p99, in ms | 349 to 361 | 372, 415, 690 |
| bytes that venues sent, over those needed | 2.21 | 2.29, 2.68, 2.53 |
| GB between hubs | 4.6 to 4.7 | 9.3, 7.0, 9.2 |
| cores of all nodes | 12.5, 12.5, 12.2, 12.2, 13.0 | 18.1, 18.8, 18.7 |

4.0.0 took [0.85 to 0.93 of 3.0.0's cores](half-the-cores.md#with-the-earlier-workers) on a busy host.

## Kestrel at 2.0.0
The first row is from quiet hosts. The later series waited 59, 894 and 1,509 s for the host in its three rounds. `0dc8740` passed five runs of six, and had 6 repeats in the other.

| drill | passed | repeats | press to cut, p99, ms | venues' bytes / needed | cores of nodes |
| --- | --- | --- | --- | --- | --- |
| `kestrel`: the whole show at 300 Mbit/s | 6 of 6 | 0 of 76,000 in each | 349 to 359 | 1.90 to 1.91 | 12.2, 12.2, 12.0, 10.9, 11.1, 11.0 |
| the same, in the later series | **0 of 3** | 1†, 22†, 0† | 365, 363, 543 | 1.90, 1.91, 2.06 | 14.0, 14.2, 14.1 |
| with eight channels of sound | **1 of 3** | 0†, 102†, 9† | 352, 417, 857 | 1.99, 2.04, 1.87 | 13.0, 14.9, 13.3 |

On a 32-core EPYC with AVX-512, Kestrel ran in turn without sound and with eight channels on every camera and output:

| | passed | repeats | venues' bytes / needed | cores of nodes |
| --- | --- | --- | --- | --- |
| without sound | 3 of 3 | 0, 0, 0 | 1.89 to 1.90 | 13.0, 12.5, 11.7 |
| with sound | **2 of 3** | 1, 0, 0 | 1.98 | 14.3, 13.7, 13.6, which is 10, 9 and 15% more |

The later series sent 5.9†, 4.3† and 3.9† GB between hubs. The hardest second has 400 switches and a router's death, and nearly fills the machine ([goal](goal.md)).
The nodes take about twice the least that their ciphers, codes and system calls could ([roofline](roofline.md)).

Cores can be compared only in clean runs, so this table is at 150 Mbit/s. Newer test frames are cheaper to make and check, which saves nothing on air.

| at 150 Mbit/s | cores of nodes | against 1.0.0 | repeats |
| --- | --- | --- | --- |
| nearly 2.0.0, with 1.0.0's test frames | 7.6, 7.3, 7.3 | 0.67 | 0, 0, 0 |
| 1.0.0, in turn with those | 11.6, 11.0, 10.6 | | 139, 0, 0 |
| `9055e38`, two runs | 8.8†, 6.7 | | 0, 0 |
| `first-show`, in turn with those, and overloaded | 12.2†, 12.3†, 12.7† | | 30,071, 31,961, 30,041 |
| 1.0.0, in an earlier series | 11.3, 11.2, 10.6 | | 1, 0, 0 |
| the build of [passes-over-bytes](passes-over-bytes.md), in that series | 6.1, 6.3, 6.1 | 0.57 | 0, 0, 0 |
| the same with the old test frames | 7.1, 7.3, 7.4 | 0.67 | 0, 0, 0 |

## At `9055e38`
This build is from before the last work on bursts, sound and overload. These drills ran three or four at a time, on eight cores each.

| drill | passed | repeats | press to cut, ms | simulated seeds that pass, of 200 |
| --- | --- | --- | --- | --- |
| `quickest-paths`, at 85 ms | 3 of 3 | 0†, 0, 0† | median: 45, 43, 45 | 200 |
| the same at 80 ms | **0 of 5** | 2†, 0, 9†, 2,606†, 137† | median of the first three: 44, 45, 46 | 200 |
| `cold-cuts` | 3 of 3 | 0†, 0, 0† | p99: 186, 182, 185 | 196. The other four have a p99 of 224 to 240 ms. Of ten more, two failed, one at 464 |
| `floor`: a delay of 120 ms | 3 of 3 | 0†, 0, 0† | median: 45, 44, 45 | |
| `cascade`, at 1 Mbit/s | | | | 200 |

The first three runs at 80 ms were beside a drill that filled its cores, and all failed by late answers to switches. The likely cause is that it [held up the disk](burst.md#late-answers-a-core-for-the-disk).

## Beside earlier builds
`a771d07` is `9055e38` but for one change to [the standby](../docs/internals/media.md#the-standby). It ran in turn with `5b4627a`, and the first two rounds met a very busy host.
The tag `first-show` ran in turn with the later series. It sends about nine times the needed bytes in the small drills, and was not clean in any.

| | `first-show` | `5b4627a` | `a771d07` |
| --- | --- | --- | --- |
| repeats at 85 ms | 8,390†, 9,066†, 8,836† | 3,438†, 7,740†, 4,978 | lost†, lost†, 0 |
| repeats at 80 ms | | 4,601†, 7,046†, 2,655 | lost†, lost†, 1 |
| repeats at 105 ms | 7,339†, 8,885†, 7,279† | | |
| repeats at 120 ms, in `floor` | 6,386†, 9,174†, 6,388† | 3,306†, 912†, 0 | 1,315†, 11†, 0 |
| `cold-cuts`, p99 in ms | 810†, 1,128†, 961† | 724†, 479†, 476 | lost†, 239†, 183 |
| `floor`, median cut in ms | 51†, 54†, 56† | 47†, 45†, 44 | 124†, 46†, 42 |
| `kestrel`, repeats | | 857†, 15,841†, 20,532 | 0†, 21†, 4 |
| `kestrel`, cores of nodes | | 18.9†, 22.9†, 23.4 | 16.3†, 11.9†, 12.0 |
| `kestrel`, GB between hubs | | 15.7†, 27.4†, 36.6 | 4.4†, 4.1†, 4.1 |
| `ten-times` at 1.5 Mbit/s, repeats | | 232,853† | 13,237†, 11,530†, 378 |

"Lost" means that the run's figure was not kept. Do not count those runs as clean. Frames that a stall of the machine excuses are not counted as repeats.

## A long burst, between 3.0.0 and 4.0.0
[`bench/long_burst.py`](../docs/internals/benchmarks.md#a-long-burst), once, on six cores of a busy machine: 241,889 takes in ten minutes, with no lost frame and no wrong answer.

| at 400 takes a second | fullest router's control thread, mean | its worst second | median answer |
| --- | --- | --- | --- |
| no fault | 18% | 24% | 36 ms |
| the desk stops for 14 s, and 6 s after | 9% | 39% | 41 ms |
| a router stops for 1 s in every 3 | 19% | 27% | 38 ms |
| two disks hang for 16 s | 19% | 23% | answers wait for them, and are `unknown` after 8 s |

## Other drills at 2.0.0
These have not been repeated. That build sent 1.77 packets for each of data, where 3.0.0 sends 2.02. Eight channels of sound cost Kestrel 9 to 15% more cores.
The rows from `twins` on are from quiet hosts unless they are marked. The other two drills are from one series, whose rounds waited 59, 894 and
1,509 s for the host. **Nothing passed in the last two rounds.**

| drill | passed | repeats | press to cut, p99, ms | venues' bytes / needed | cores of nodes |
| --- | --- | --- | --- | --- | --- |
| `quickest-paths`: a delay of 85 ms | **1 of 3** | 0†, 2†, 0† of 16,000 | 182, 183, 184 | 2.65, 2.62, 2.58 | 2.7, 3.5, 3.2 |
| the same at 80 ms | **1 of 3** | 0†, 7†, 11† | 177, 184, 184 | 2.39, 2.07, 2.14 | 3.1, 3.8, 3.9 |
| `cold-cuts`: nothing previewed, a delay of 400 ms | **1 of 3** | 0†, 0†, 0† | 190, 613, 550 | 2.46, 2.22, 2.64 | 2.0, 2.7, 2.7 |
| `twins` | 3 of 3 | 0†, 0, 0 | 280, 274, 274 | 2.65 to 2.66 | 2.5, 2.5, 2.6 |
| `hiccups`, which allows 10 repeats | 3 of 3 | 5†, 0, 5 | 260, 250, 235 | 2.30 | 0.6 |
| `catching-up` | 3 of 3 | 0†, 0, 0 | 51, 52, 54 | 4.55 | 4.8, 5.1, 4.6 |
| `ten-times` at 1.5 Mbit/s | **0 of 3** | 169,304†, 797, 333 | 7,573, 357, 360 | 6.7, 5.9, 5.9 | 19.6, 20.7, 20.1 |

The last four rows are of `0dc8740`, which lacks only 20 ms of lead between distant hubs.

In the simulator, at each drill's own rate unless it says otherwise:

| drill | seeds that pass, of the first 200 |
| --- | --- |
| `hiccups`, by default and with `slack_ms = 80` | 198 and 200 |
| `twins` with `slack_ms = 80`, at 30 Mbit/s | 200 |

## The least delay
`quickest-paths` has eight outputs at 300 Mbit/s, on paths of 50, 60, 70 and 80 ms with 1% loss. The quickest is cut for half the time.
The least clean delay there is **85 ms**. At 80 ms a router has about 6 ms for a frame, and these machines do not always keep to that ([deadline](deadline.md)).

The next figures are from a slightly earlier build. A real camera delivers its frame over a period. With RTP at both ends, on 8 cores, three runs lost 5, 0 and 0 frames of 1,000 at **92 ms**, the first on a busy machine. A frame's
last packet then leaves the receiver **121 ms** after its capture. With a window of 3 ms it leaves at 114, and the runs lost 1, 0 and 0
(`rtp_load --cameras 2 --outputs 2 --delay-ms 92 --window-ms 3`; [last-packet-out](last-packet-out.md)).

## Repeats against delay
One camera at 100 Mbit/s, the highest rate tried at which librist kept up, on paths of 50, 60, 70 and 80 ms with 1% loss. The quickest is cut after a second. The
**even** paths have 5 ms of jitter. The **spiky** ones also have [spikes and outages](../docs/internals/link-emulator.md#spikes-and-outages), some on several paths together.
Each point is three runs of 30 s on 8-core EPYC virtual machines ([how to repeat it](../docs/internals/benchmarks.md#repeats-against-delay), [every run](routes.csv)).

![Frames repeated against delay, for `f1abf17`, 5b4627a and bonded RIST, on even and on spiky paths](routes.svg)

| frames repeated of 1,500, each run | 80 ms | 85 ms | 100 ms | 120 ms | 200 ms | 400 ms |
| --- | --- | --- | --- | --- | --- | --- |
| even: `f1abf17` | 1, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| even: `5b4627a` | 14, 7, 5 | 36, 29, 39 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| even: RIST | 1155, 1172, 1171 | 761, 666, 687 | 16, 7, 5 | 2, 0, 0 | 1, 1, 0 | 0, 0, 0 |
| spiky: `f1abf17` | 6, 6, 20 | 4, 6, 21 | 0, 2, 14 | 0, 8, 16 | 0, 9, 15 | 0, 0, 6 |
| spiky: `5b4627a` | 13, 12, 27 | 43, 52, 59 | 0, 11, 15 | 0, 8, 15 | 0, 8, 15 | 0, 1, 9 |
| spiky: RIST | 1181, 1151, 1191 | 716, 698, 667 | 21, 17, 30 | 9, 8, 13 | 0, 3, 13 | 0, 0, 13 |

- The delay runs from a frame's first byte in to its last byte out at the hub. A show's `delay_ms` needs about 4 ms more, for the router to send the frame on.
- On spiky paths no delay was clean in every run, for any of the three. `f1abf17` did better at 110 ms than at 120 to 200, where a frame is
  spread over more paths with less parity. At 200 ms RIST repeated fewer frames than it did, 16 against 24. RIST sent 3.2 times the bytes, and `f1abf17` 1.7 to 3.1.
- librist 0.2.7 often crashed at 90 ms and below. Those runs left no figures, and were made again ([more](real-routes.md)).

## Press to cut
A **warm** cut is to a camera that is on preview, and a **cold** cut is to one that is not. Most cuts in `floor` are warm, so its median is a warm cut in one hub.
Kestrel's slowest cuts are cold ones in its production that spans three hubs. In a burst of more than eight cold takes, the rest wait for the whole delay.

## Kestrel's hardest second
The hardest second has 400 switches and a router's death. With the emulator, its first 0.2 s leave few of the 32 cores idle, and at times none. In 16 short runs of
that burst and death, one had 2 repeats ([every run](bug-cameras-sent-to-a-dead-router.md)).
The nodes take about twice the least that their ciphers, codes and system calls could ([roofline](roofline.md)).

`ten-times` at 1.5 Mbit/s **fails** on such a machine, since its burst fills every core. So does `every-camera`, with all 192 cameras at full rate, which needs about 50.
The figures from here on are from earlier builds, and have not been repeated.

### With real RTP
`rtp_load --sound --proxies --seconds 8`: one gateway takes in 24 JPEG XS cameras at 300 Mbit/s, each with eight channels of sound and a small JPEG
stream, and one receiver sends out ten outputs with sound. A desk shows all 24 proxies. There is one path, on loopback.

| cores | gateway | each of three routers | receiver | desk |
| --- | --- | --- | --- | --- |
| six runs | 2.0 to 2.1 | 0.45 to 0.55 | 2.1 to 2.3 | 0.1 |
| one run without sound or proxies | 1.7 | 0.43 to 0.46 | 1.8 | |

Five of the six lost no frame of 4,000, and one lost 4. By arithmetic, Kestrel on air takes about 31 cores without AVX-512: 16 at its gateways, 6 at its routers and 9 at its
receivers. Proxies that have to be decoded cost more.

## One camera
`make bench BENCH=cost`: 300 Mbit/s on four paths of 50 to 80 ms with 1% loss, sender and receiver together. No run of framelock lost a frame.

| | cores | against `5b4627a` |
| --- | --- | --- |
| the build of [passes-over-bytes](passes-over-bytes.md) | 0.115, 0.133, 0.133 | 0.73 |
| the same with the old test frames | 0.121, 0.123, 0.113 | 0.66 |
| `5b4627a` | 0.189, 0.179, 0.183 | |
| librist 0.2.7, on another day. It lost 0, 1 and 0 frames of 500. | 1.96, 1.91, 2.05 | |

## Other drills

| | result |
| --- | --- |
| `overload`: a receiver's port 10% too small | 9 to 10% of frames repeat while it lasts, in four live runs ([overload](overload.md)). |
| `sick-twins` | Passes 204 simulated seeds of 204, and three live runs of three. |
| 13 random families, 150 fresh seeds of each | All but one passed at first. That one was a fault of the simulator's audit, which is mended. |
| Random shows with sick machines | 13 of 20,400 failed, none with a wrong frame, sound or row. Most of their causes are mended ([what still fails](failing-seeds.md)). |
| [The match test](../docs/internals/benchmarks.md#the-match-test), at 1 Mbit/s and without sound | At `0dc8740`, **two runs of an hour passed and one failed**, by one skipped frame in 7.2 million ([every run](match-test.md)). |

## Measured at 1.0.0
These have not been repeated since. They are from a 32-core EPYC with AVX-512, unless they say otherwise.

### Ten times Kestrel
Against Kestrel's shape at the same 0.25 Mbit/s, for the same own work. [ten-times](ten-times.md) has the runs.

| | on one machine, three runs | on 184 machines, one run |
| --- | --- | --- |
| press to cut, p99 | 0.98 times | 1.02 |
| a router's CPU, for each replica | 1.06 | 1.14 |
| a timekeeper's CPU, since every node probes it | 1.27 to 1.5 | |
| CPU of a venue, receiver and desk | 1.10, 1.03, 0.79 | 0.9, 0.85, 0.6 |
| memory of a router and a venue | 1.17, 1.15 | 1.17, 1.11 |
| memory of a receiver and a desk, which have 2.5 times the work | 1.39, 1.21 | 1.37, 1.26 |

### Long runs and separate machines
These ran on virtual machines of 2 to 8 cores, whose hosts make every wake-up slow for about 100 ms each two minutes, and at times for longer.
No run showed a wrong camera or lost a switch. [soak](soak.md) and [separate machines](separate-machines.md) have every run.

| | result |
| --- | --- |
| `soak`, an hour, six seeds | No unexcused repeat in 41 million pictures. Two passed; in four, receivers were held up and skipped frames that no stall excuses. |
| the same, two seeds with `--no-stall-watch` | Both failed on skipped frames, and one also had 2 repeats and 2 late pictures. |
| the soak's memory and disk | From the 7th minute to the 59th, no venue, receiver or desk gained 0.1 MB. The largest router stayed at 53 to 55 MB, and a store at 12.6 MB. |
| `hard-day`, seeds 1 to 10 | 6 passed |
| Kestrel's shape on 23 machines, with real faults | Of four runs one passed. Two had 2 and 5 repeats, and one had 86 at a rate that a machine's tunnel could not carry. |
| ten times on 184 machines, with real power losses | passed, with no stall excused |
| a million simulated shows (`framelock simulate FAMILY --runs 250000`, four families) | all passed |
| 48 simulated hours | passed, with flat memory |

### Other parts
| | figure | method |
| --- | --- | --- |
| show time | within 0.42 ms at p99, on hosts up to a minute off that drift and step | [journal](clock.md#beside-chrony) |
| a restarted router votes | within 1.4 s | `framelock simulate far-hubs`, 250,000 runs |
| pictures after a power cut | within 1.2 s | `framelock simulate power-cut`, 250,000 runs |
| 24 RTP cameras in at 300 Mbit/s | 1.0 to 1.1 cores (1.5 without GRO), none lost | `make bench BENCH=rtp` |
| 10 RTP outputs | 0.6 cores, none lost | the same |
| a take lands on the frame that was seen | 299 of 300 at 200 ms in the operator's own hub; 100 of 100 at 460 ms from another hub, on a production that survives a hub | `make bench BENCH=console` |
| a 24-tile multiviewer | 97 to 100% of frames in Chromium with no GPU; 60 operators watching cost no repeat | the same |

### Interfaces
`make bench BENCH=interfaces`: medians in ms, on loopback at 25 frames a second, with every as-run log full. [interfaces](interfaces.md) has all of them.

| | Kestrel | ten times |
| --- | --- | --- |
| a take by API, WebSocket or SW-P-08, to its answer | 26 to 29 | 30 to 37 |
| `framelock take` | 55 | 100 |
| `framelock status` | 62 | 229 |
| `framelock check` | 27 | 120 |
| the whole as-run export | 739 | 1,343 |
| the console, from load to pictures | 230 | 287 |
| a router, from start to pictures | 441 | 488 |
| a reload, to a take on a new output | 43 | 197 |

### Sizing ten times Kestrel
2,000 cameras at 80 venues, 80 routers in 12 hubs and 300 outputs, at 300 Mbit/s. The first column is measured in `kestrel`. The others
are arithmetic from it. The show itself has run only at a low bitrate, on [184 machines](separate-machines.md).

| | Kestrel, measured | ten times, each | give each |
| --- | --- | --- | --- |
| venue of 24 cameras | 0.3 to 0.5 cores, 323 MB | the same | 4 cores, 2 GB |
| router | 0.4 to 1.1 cores, 285 MB | 0.7 cores on average | 4 cores, 4 GB, a 25 Gbit/s LAN |
| receiver | 0.06 cores for each output | 32 outputs: 1.9 cores | 8 cores, a 40 Gbit/s LAN |
| desk | 0.03 cores, and 0.4 with 60 consoles | the same | 2 cores |
| a venue's uplinks together | 2.8 Gbit/s on average | the same | 0.65 Gbit/s for each camera and hub that may want it at once |
| into a hub, from venues | 7.3 Gbit/s | 18 Gbit/s | twice that, for bursts of cuts |
| between hubs, in all | 9.8 Gbit/s | 98 Gbit/s | 0.65 Gbit/s for each output and distant replica |

That is 184 machines. The [standby](../docs/internals/media.md#the-standby) has since cut the usual bytes between hubs, but not what the links must have room for.

## Headline figures of 2.0.0
Over all series, `quickest-paths` was clean at 85 ms in four runs of six, and the other two were on a host that kept stopping the machine. At 80 ms one run of eight passed.
With the routers in the operator's hub, a cold cut took 190 ms at p99 on a quiet host. The README gave 45 ms as the median of a warm cut, without its run.

## What the fixes of 3.0.0 cost

- **Venues send more.** For each packet of data, a 300 Mbit/s camera on four paths takes 2.02, where it took 1.77. On two paths it is 2.68 for 2.34, with
  twins 2.70 for 2.36, and with twins that slice 3.02 for 2.51. At 1% loss, frames of up to four packets take up to three times the packets.
- Some starts that went ahead now [wait for an order](../docs/recovery.md#when-a-start-needs-an-order). The first start on a change that is not allowed on air takes 2 s longer.
- A cold start asks the show's other routers whether the production has run there. It waits up to 1.5 s for one that is down, and 6 s for one that is still starting.
- `twin_down` lasts until the twin gateway has the show's time.
- A production decides at most about 5,500 takes a second, which its operators share evenly. A preview or lock waits for its sender's cold take on that output, and a cold take that a cancel or a near booking follows may land later.
- After a route has grown for good, cuts are slower by up to three times the growth.
- A camera that dies while the routers stand still falls back up to 10 s later. At 25 frames a second, the start of a receiver's overload costs about 16 more frames.
- Data leaves a gateway 2 ms later. A source that moved while its gateway was down airs up to 1 s later. A router whose host clock is wrong may start 3 s later.
- A packet that is reordered on its way to the hand-off spoils its frame, and a change of format hangs up on the far end.
- A receiver that does not answer holds up an NMOS change at the others of its hub by half a second. Scheduling an activation waits for the disk.
- If two old routers go for good before a moved production's log is copied, searches of their days are 503 until those expire.
- A router's store takes 16 MiB, where it took 9. A new show's exports are 503 while three of its other routers have never run. A second show file with the same `name` and other stores needs an order.
- After a rehearsal of the same `name` on a copy of the stores, the show's next start needs an order. A node's stop waits for one sync. A log that takes nothing drops lines past 4 MiB, and counts them.
- A command waits 50 ms more after a desk's stall. A standby in another hub catches up more slowly with small frames. Every subcommand refuses an empty option.
- A removed output leaves the air at the second router's reload, not the third's.
- The senior timekeeper steers toward its own host at 100 ppm, not 2,000. Without a majority of timekeepers, the second to start also listens for 3 s.
- Routers sync up to once more for each frame that has a cut, and once more every 2 s for the as-run log. They write `pulse` once a second. Their reports to each other grow from about 110 bytes a tick to 170.
  Every node keeps a small `incidents.db`. After a start with a router down, pages wait 2 s.
