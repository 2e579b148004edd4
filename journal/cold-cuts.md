# Cold cuts

## The problem

A cold cut waited for the first frame captured after the request reached the venue. In `drills/cold-cuts.toml` that was 476 ms at
p99, and it grew with the delay. Yet the venue holds every frame that is about to be due, so a round trip should do.

## The design

A take waits outside the schedule while replicas fetch the camera's backlog. Once they have it, the owner names its first frame as the
take's cold frame. So the state machine, and what it stores, are unchanged.

The backlog is a subscription of its own, beside the one for new frames. One stream in order would have had a lower peak, but would
have held back the very frames that the old rule promises. That was not built.

One replica's frames are proof for its hub, since the other can fetch them as it does for a warm cut. So in one hub nobody has to
decide which replicas are alive, and a router's death delays no cut.

## The options

All are simulated with `bench/cold_cuts`. **Jitter** is the drill with its events replaced by six bursts of 150 ms on every path, 2 s
each. **Limit** is 12 s of the drill at 30 Mbit/s and a delay of 900 ms, with v1's paths held to 240 Mbit/s for 10 s. The rows differ
only in the constants of `venue/backlog_pacer.cpp` and `router/production/cold_takes.cpp`.

| sprint | then | in hand before a cut | jitter: repeats | jitter: worst p99 | limit: seeds within a round trip and 80 ms |
| --- | --- | --- | --- | --- | --- |
| none | 1.5 times real time | 1 frame | 66 in 12 seeds | 393 | not run |
| 6 frames | 1.5 | 3 frames | 0 in 16 | 402 | 7 of 8 |
| 6 frames | 1.25 | 3 frames | 1 in 12 | 432 | 8 of 8 |
| 8 frames | 1.25 | 3 frames | 1 in 16 | 368 | 8 of 8 |
| 8 frames | 1.25 | 4 frames | 0 in 16 | 384 | 8 of 8 |

The last is in use. A burst that begins just after the evidence is in costs the frames behind it, so the first frames must buy enough
slack for one. The fourth frame cost 3 ms at the median seed's p99. A quicker tail filled the limited paths, and the gateway then
refused backlogs, so that some cuts took 947 ms.

Trusting the estimate, and landing on the backlog's second frame without waiting for it, cost 36 repeats in 8 seeds of jitter, some
in every seed, and was no quicker there. It is the commit "Try landing a cold cut by estimate".

Sending the first frames on the two quickest paths alone gained nothing: the median seed's p99 was 173 ms against 169.

## What we got wrong

Most seeds had a cut or two that still took 460 ms. Each was a *warm* take whose camera another take cut away earlier in the same
tick, which left it cold with no backlog. Routers change their requests only between ticks, so the owner now vouches for what was
warm before the tick. That too leaves the machine as it was.

With routers in three hubs, two of them waited for a third whose links had slowed by 400 ms. It got the take late, and offered it
first, with a frame 400 ms later than theirs. Now a router stops waiting when a hub has not said in time that it has asked.

## The result

| | before | after |
| --- | --- | --- |
| `cold-cuts` at 4 Mbit/s, p99 | 476 | 154 |
| the same at a delay of 900 | 975 | 154 |
| seeds 1 to 200 at 0.5 Mbit/s, within their round trip and 80 ms | | 200, with no repeat |
| `cold-cuts` on real processes at 20 Mbit/s, one run | | 156 |
| `kestrel` at 0.5 Mbit/s, cold cuts in one hub: p50 and p99 | 253 and 292 | 131 and 258 |

A seed's round trip is that of its slowest path. The median seed's p99 was 23 ms over it, and the worst 71. Against the second quickest
path the median is about 74 ms over, so a show whose paths are all alike has nothing to spare.

## What is left

- Kestrel's three-hub production gains nothing at a delay of 200 ms, since its lead is longer than that.
- At a delay of 900 ms, three hubs 30 to 60 ms apart cut cold in about 390 ms. But a take that is warm when it is offered can turn cold
  within so long a lead. It then has no backlog, and took 1,015 ms.
- A burst's takes, fallbacks and previews fetch no backlog.
- A gateway learns that its paths are full only afterwards, so the first backlogs on a link with no room still add to its queue.

## Two ways to lose the backlog

The [independent check](independent-check.md#tracing-the-four-failed-seeds) found cuts of up to 0.65 s, and medians 100 ms over the promise. The guesses were
slow cuts under strain, and a far desk. Neither was the cause. A table of each cut against the fault before it showed two.

| cause | evidence | mend |
| --- | --- | --- |
| A router that had been slow still measured a long way to the venue, since a light link is probed twice a second. By that measure no backlog would help, so it offered the take while its peers waited, with a frame 200 ms late. | 468 ms in seed 825, 1 s after "london/r2 400 ms slower". Of 21 faults in the simulator, only a slow router gave 420 ms in place of 140, for over 1.2 s. | The rule for a hub that was slow now holds for one router in a hub, and covers the backlog's first frame too. |
| Retries of answered commands, and previews, counted towards a burst. | In seed 820, three of nine cuts that followed 12 commands or fewer had no backlog. Seed 69 of `cold-cuts` had a cut of 446 ms, in a "burst" at five takes a second. | Only new takes count. |

With the first mend and without the retries, the slowest cut in seeds 1 to 480 of `cold-cuts` at 0.5 Mbit/s took 238 ms, and all were within their round trip and 80 ms.
The drill's own limit is 220 ms whatever a seed draws, so the few seeds whose round trips are over 150 ms can still fail it while a path is cut. That limit was left alone.

Probing faster after trouble was not built: the first quick probe may itself be half a second away. Nor was counting only cold takes, which would
judge each command once more just when routers are busiest.
The price of the first mend is in two faults together. For 16 s after its own trouble, a router takes a venue that really is slow to be at its usual distance.

## When a take fetches no backlog, at 4.0.0

If the paths are slow just then, the take waits longer. At the latest it lands on the first frame captured after the request reached
the venue, which is one way plus the whole delay after the press. It goes straight to that frame when a backlog would not help:

| when | why |
| --- | --- |
| The delay is short, or the routers are in hubs far apart. | The round trip and the lead would take as long. Three hubs gain once the delay is longer than the lead, the way between the replicas and the way from the venue together, by about 60 ms. |
| Eight takes of the production are waiting already, or it has had more than 12 takes in the last 375 ms, retries apart. Or one in that time came from a desk that had just had seven takes in 60 ms, for any productions. | It is a burst, whose takes queue anyway. Their backlogs would load paths and routers when those are fullest. |
| A cancel, or a booking for the next second, [waits for it](../docs/switching.md#order), and the take can land without a backlog. | That command might be made late. |
| The venue's [paths are full](../docs/internals/congestion.md). | It sends no backlog. The routers stop waiting as soon as it tells them. |
| It carries a [warning](../docs/switching.md#warnings), or is a [fallback](../docs/fallback.md). | No frames are expected, or only one router knows of it. |

Such a take may land [a little later](../docs/internals/schedule.md#promising-a-cold-camera) if its command came late. So may any take, by 80 to 120 ms, while the alarm
`cuts_slow` stands ([slack](../docs/slack.md#leases)). With routers in three hubs, a take also goes without a backlog if its camera was on air
when it was pressed, and is cut away before the take is decided.

- A camera that has just been cut to from cold has about 110 ms of slack, and gains the rest of the delay over the next seconds. That
  rides out a dead path, router or twin. A longer outage in those seconds costs repeats that a previewed camera would not.
- Your next live take on the same output waits for the cold one, to keep your order. The answer comes when the take has its frame.
- A preview fetches no backlog, so it needs one way plus the delay to make a camera warm. A take before then is a cold take.
- A camera turns cold on the frame at which it leaves the air, unless it is on preview. To cut back at once, preview
  it before cutting away.
- A preview that another sender replaces stays warm for 1.5 s more, unseen, so that operators who share an output
  do not spoil each other's takes.
- While a venue's [paths are full](../docs/internals/congestion.md), it may hold back cameras that are not on air. They are then cold.
- Cancelling a booking leaves the camera before it on air, and nobody has asked for those frames. So a cancel must
  come at least one way to that camera's venue, the delay and the lead before the booking.
