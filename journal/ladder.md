# One ladder for short paths

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem
In `drills/thin-path.toml`, five cameras of 5 Mbit/s go over fibre and a cellular path of 12. Every flow took every path, so the thin one was offered 59 Mbit/s and carried no frame whole.
When the fibre was cut, the programme had about 50 repeats, and four replay feeds had more. Nothing on air was ever shed for a line, and nobody knew what a line would take.

Each twin also paced at the whole of a stated capacity, and a metered path could not be left idle.

## What was built
- `walk_ladder` is a pure function from claims and rooms to rows for each path.
- `PathRoom` measures a path from the reports that there were already. The packets of one interval arrive over its length and the growth of their longest way, so no new field is needed.
- `Rations` prices each flow by the sender's own code, walks the ladder and cuts the orders down. One list now holds all that is shed, whether for cores, by the controller or by the ladder.

All figures are simulated repeats, unless they say otherwise. "Before" is the build without any of this.

| scene | before | now |
| --- | --- | --- |
| `thin-path`, the programme | 50, in one seed | none in 100 fresh seeds |
| the same, with the capacity stated | | none in 24 |
| the same, as a backup | | one each in 6 seeds of 24. It was 21 in all while nothing was resent into a queue |
| Four paths fall to 22 Mbit/s, for five outputs of 20: the programme, 16 seeds | 686 | 164 |
| Three paths of four fall to 4 Mbit/s, 12 seeds | 5,715 | 312 |
| Twins on a stated and enforced 170 Mbit/s, through stops, a kill and a cut, 12 seeds | 32 | 6 |
| The same at 250 Mbit/s; a lone gateway at 170 | 0; 0 | 0; 0 |

On real processes `thin-path` first had no repeat in two runs, and one in a third. Resends were then allowed into a queue of up to a quarter of the time in hand, and three more runs had none.
The 100 seeds, the stated capacity and the last row were run before that change. The thin path is offered under 12 Mbit/s over any of the spans of 3 to 4 s that the tests measure, from 1 s after it narrows. A try offers a fifth more than its room for 0.2 s.

## It was to replace the controller, and does not
The plan was to delete `CongestionController`, `BacklogGate`, `Narrowing` and the resend credit. They all remain, and the gateway has some 1,000 lines more.
A measure comes 0.4 to 0.6 s after a queue begins, and a queue of 100 ms has overflowed long before. So something must guess first, and that is the controller.

We built the nearest thing, in which the ladder takes over from the controller as soon as any proof is in. Where all paths are squeezed and every output still fits, it lost:

| two cameras on four paths, 16 seeds each | before | the ladder beside the controller | the ladder takes over | kept: it waits until an output must go |
| --- | --- | --- | --- | --- |
| 20 Mbit/s each, on 19 | 3 | 200 | 118; 23 once nothing was resent into a queue | 3 |
| 10 Mbit/s each, on 9 | 100 | 753 | 788; 623 | 99 |
| 10 Mbit/s each, on 14, at 150 ms | 7 | 9 | 0; 0 | 7 |

The first two are "Try a thin path with parity alone..." and, but for its last rule, "Measure a path only where that can save frames...". Paths were proved one at a time, so the rows piled onto one that was just as full
and still had no limit. And a measure that is 4% short sheds an output that would have fitted.

Each of the others was then switched off by itself:

| without | result |
| --- | --- |
| resting a full path | Two thin paths of four: 27 repeats in 12 seeds, against none. |
| bare copies | 25 repeats against 9 on 14 Mbit/s, with the ladder beside the controller. |
| the resend credit | Behind a 5 ms queue, the gateway sends 9.8 times the bytes needed, against 3.6. No stated capacity, so no bucket, limits it there. |
| `Narrowing` | No change in 120 seeds of takes in a squeeze: 2 repeats each way. It stays for the rare pair of takes in [lucky-seeds](lucky-seeds.md), which we did not draw again. |

`BacklogGate` was not tried.

## What failed
- **Trying a path by giving it more flows.** A replay feed flickered on for 130 ms at each try, and two outputs that had stayed lost 13 and 8 frames. A try is now padding, which can be as small as we like.
- **Measuring a path that the finder of policers was pacing.** The queue was our own shaper's, at a rate still being sought, and the tries misled the finder: 1,402 repeats in 16 seeds, against 381. Left alone it has 375. So an unstated policer still sheds no output.
- **Draining a queue by sending less parity, on a path that another covers.** The programme left the thin path altogether, and the path then measured 2 Mbit/s.
- **Ignoring measures for 0.7 s after the first.** The first is often a third too high, since some routers have yet to report. The queue then stood for good, and 9 seeds of 32 had repeats.
- **A queue that began after the short intervals.** Where batches vanish, the cure's own delay passed for proof. The queue must now have stood when the last interval began.
- **Whole rows.** At 10 Mbit/s a row is 1.2, so rounding down on each of four paths wasted an eighth of them. A part of a row is now a whole one in that share of frames.

## Twins
Half each would starve twins that keep apart, where one fills a path and the other leaves it empty. So each says what it wishes of each path, and takes that part of the sum. Wishes do not depend on room, so the two cannot drive each other down.

## Random drills
`lines` draws a thin path, a policer, a full way back or a delay for media ports alone. It found nothing in 280 seeds. `single`, `sick-machines` and `overload` passed 200, 150 and 60 fresh seeds.

## Not done
- A port in a hub that is full, or a line with no queue and no stated capacity, still costs every output.
- With three paths or more, one thin path that is not stated is rested and tried every 3 s, as before. It is not measured until the others fail.
- `check` still calls a stated path that is thinner than its usual load a mistake, unless it is a backup.
