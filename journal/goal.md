# A goal on a busy machine

## The problem
On 32 cores without AVX-512, `drills/kestrel.toml` passed two runs of three, with all its repeats in the second that has 400 switches and a router's death.
`catching-up` failed three of three. The guess was that both needed fewer cores, and the [roofline](roofline.md) found none to be had cheaply.
So the repeats were sorted by their time, their output and their distance from a cut. There were three causes.

The runs below are 7 s of Kestrel with the burst at 5 s, in turn on an EPYC 7003 virtual machine, unless they say otherwise.

## Backlogs at the start of a burst
The first repeats came 0.2 to 0.5 s into the burst, and many were on outputs that nobody had cut. A production stopped fetching [backlogs](cold-cuts.md) once it had had
12 takes of its own, which took up to half a second. Kestrel has four productions in one hub each, so a burst could begin with 48 backlogs.

| at 230 Mbit/s on ten cores with AVX-512, which the burst fills | repeats, on three seeds |
| --- | --- |
| as it was | 1,248, 1,454, 670 |
| control threads at a higher priority | 1,182, 933, 923 |
| threads give way after 1 ms, and not 3 | 912, 893, 1,011 |
| no backlogs at all | 0, 396, 61 |

A desk sees the takes of all productions, so it knows first. It now marks its commands once it has had seven takes in 60 ms.

| with six takes as the mark | repeats | routers' cores in the burst's second |
| --- | --- | --- |
| no mark | 0, 94, 12, 300, 2, 382 | 11.4 to 12.4 |
| **the desk marks a burst** | 0, 4, 4, 6, 0, 4 | 9.3 to 10.4 |

Six takes met by chance in one seed of sixty of `cold-cuts`, and failed it. With seven, all sixty pass. The price is that a panel which fires seven or eight cold takes at once gets
only six quick cuts. A salvo is one take. Ending backlogs that have begun was not built, since another router may already have promised their frames.

## The first ticks after a death
What was left was two or three frames of `world`, at both receivers, about 300 ms after `london/r1` died, even on a quiet host. The far replica's frames usually
leave 85 ms before they are due. The dead router's first slots must be given up, so three or four ticks are committed only some 45 ms before. In that time one
router must code and send eight outputs to two hubs.

| | least time in hand, ms, in six runs | press to cut, p99 |
| --- | --- | --- |
| as it was | 1, 14, 1, 17, 25, 14 | 352 to 367 |
| fetch the frames of undecided takes ("Try fetching the frames of undecided takes across hubs") | 1, 22, 2, 8, 17, 21 | 355 to 361 |
| routers' control threads at a higher priority | -1, 17, 1, 20, 16, 28 | 355 to 361 |
| **20 ms more lead** | 31, 25, 13, 34, 47, 37 | 356 to 364 |

**Wrong guess:** that those frames waited for their fetch. Fetching them early changed nothing. A worker that reads at once while its schedule stands still showed no clear gain in three runs.

The price is 20 ms on a warm cut across three distant hubs. Cold cuts there wait longer than the lead anyway. The margin took three tries:

| the margin | result |
| --- | --- |
| grows with the measured hops, from a decision of 100 ms | With hubs 25 to 50 ms apart and an overloaded receiver, 8 seeds of 20 lost over 40 frames, against 3. Why is not known |
| the same from 160 ms ("Give a long lead 20 ms more margin") | A slow router now raised the lead further, and one seed of 200 lost three frames as that settled |
| **follows the show file's delays, from 160 ms** | All 200 pass |

So nearer hubs have the old margin. They were not measured on a busy machine.

On the whole drill, with the desk's mark, five runs of six were clean without the margin, and one had 6 repeats. With it, all six were clean. That alone is too few to prove a gain.

## A hiccup is not a strain
`catching-up` takes a third of the machine, but allows no slow cut. Three late timers in a row made a router [strained](burst.md#repeats-slow-cuts-under-strain), and a host's
hiccup is enough for that. Outside a burst, the mean now runs over 48 timers and not 8. In a burst it is as quick as before.

| | passed | press to cut, p99, ms |
| --- | --- | --- |
| before | 0 of 3 | 133, 125, 125 |
| after | 6 of 6 | 53, 51, 51, 51, 52, 54 |

These did not run in turn, and two runs before also repeated frames in stalls of over 80 ms, which this does not mend. But in one run after, both means were logged:
the short one would have made cuts slow three times, and the long one never did.
