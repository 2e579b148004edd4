# The clock

Show time must lock within about a second, and be within 1 ms of the truth over paths of 20 to 80 ms with 5 ms of jitter.
Hosts may be a minute off, drift 200 ppm and step. A frame may leave only 2 ms late, so the clock must also ride out
queues, route changes and 150 ms bursts. The code is in `src/clock`.

## Measure monotonic clocks, and be told the rest

A node does not measure a timekeeper's show time. It measures the timekeeper's **monotonic** clock against its own, with
one Kalman filter for offset and drift a peer. Each probe then says what show time and the host clock were when it left.

- Nobody's steering is inside anybody's filter, so a step or a slew is seen at once, and filters can average for long.
- Probes count from before the timekeeper locks. After a power cut all nodes measure together, and the lock spreads in one
  one-way delay. Otherwise each level of the chain would wait for the last.

## Reading a path

The quickest probe each way is above the floor of the jitter by about the gap to the next quickest, so that gap is taken
off. Runs of any length then agree, and they can grow from 8 probes at the start to 2 s or more. Paths are combined by a
weighted median and then a mean of those near it, with short paths counting most.

The hard case is a round trip that has grown. Three estimators ran on the scenarios of `tests/clock`, 24 seeds each
(`bench/clock_seeds.py`). Each figure is the median p99, then the worst sample, in ms:

| scenario | midpoint | threshold (da41848) | stories (70ff6e7) |
| --- | --- | --- | --- |
| hosts a minute off, 200 ppm | 0.50, 1.21 | 0.41, 1.34 | 0.49, 1.21 |
| one way 60 ms slower for good | 30.1, 30.3 | 0.29, 0.79 | 0.27, 0.55 |
| the ways 10 and 40 ms slower | 15.0, 15.3 | 0.18, 0.39 | 0.16, 0.32 |
| one way 4.5 ms slower, from 1.5 s on | 2.33, 2.66 | 3.76, 4.65 | 0.28, 0.68 |
| 150 ms of jitter for 20 s, from 5 s on | 0.46, 5.00 | 0.88, 2.53 | 0.37, 1.23 |
| the drift changes by 200 ppm at once | 0.67, 2.07 | 1.93, 2.54 | 0.60, 2.06 |

- **Midpoint** takes half the difference of the two floors, as plain NTP does. It is 7f25dfd with the excess set to zero.
- **Threshold** first asked whether the round trip was three deviations above its usual value, and only then which way had
  slowed. For a rise near the noise it was worse than doing nothing, and ended up out by the whole rise.
- **Stories** scores four explanations together (as usual, the way out slowed, the way back, both alike) against both the
  round trip and the predicted offset, with a cost for changing story. If none fits, the path gives no reading.

The last two columns also differ by the changes below. Of 24 seeds, the bad hosts still pass 1 ms on one, and the burst
on three, by at most 0.23 ms. Both happen while the drift is known only from the first seconds.

| what went wrong | how it showed | change |
| --- | --- | --- |
| a surprising reading was dropped as an outlier | a change of drift was still 2 ms out a minute later | a surprise loosens offset and drift, and quickens the probes |
| under reordering a peer answers one probe several times, which looks like no jitter | a venue that started in a burst locked up to 38 ms wrong | repeats are not counted, and a lock waits for a 2 ms estimate |
| a first run that straddled a route change gave a usual round trip that was far too short | one simulated storm in 2,000: a timekeeper ran off at full slew | excess within the usual value's own doubt is no excess, and a badly known source is left aside |
| a run that straddled a two-way route change erred alike on four paths, and together they passed for a step | after the timekeepers restarted, a venue settled out by the whole change, 57 or 110 ms | a noisy run must be a surprise by one path's noise. Dropping such runs also cured it, but cost 1.6 ms in the jitter burst |
| a starting timekeeper waited for a desk on air in another hub, but probed it at an idle link's pace | 16 storms in 253,000: a restarted hub took over 3 s to lock | it hurries with whoever it waits for |
| 5 s of probes leave the drift 50 ppm unsure | over 1 ms after 20 s of coasting | longer runs, and a drift near zero is shrunk by the odds that both hosts are steered |
| a restarted timekeeper's paths had no history | found by reasoning, before it was seen | the usual round trip outlives a restart |

Two ideas lost. Trusting long paths more (0.1% of the round trip as the expected asymmetry, not 0.5%) gained little, and
once let a lopsided path win the median, 14.6 ms out. Hurrying with only the three nearest timekeepers cut start-up packets
at ten times Kestrel from 251,000 a second to 163,000. But the other two were first measured after a queue had formed, took it
for usual, and the 4.5 ms scenario failed on every seed. Only nodes with a timekeeper in their own hub now do that.

## What it takes to lock

In a million simulated shows, 14 had a clock that was 27 to 110 ms out. Eleven had restarted behind a queue, and one came
from a cold start. In the other two, a node on air measured restarted timekeepers across a change of route, and was out by
the whole change.

**A start behind a queue.** A node on air knows each path's usual round trip, but one that has just started took the
first that it saw for usual. A full 100 ms queue in one direction is steady, so the estimate looked good to 2 ms and was 50 out.
More probes cannot help. The node needs evidence from outside them:

| evidence | verdict |
| --- | --- |
| the show file's delays | Used. If no direction is quicker than stated, the error is at most half the round trip's excess. Paths with excess also count less. |
| the host clock agrees with the estimate | Used. Without it, a file that understates its delays would slow every start. |
| the host clock lies anywhere within the probes' bound | Not built. The bound is 50 to 150 ms wide, so too many wrong hosts would pass. `clock = "host"` is for hosts that can be trusted. |
| the timekeeper's memory of the node's last run | Not built. It needs a field in every probe, and is of no help after a power cut. |

Off the air a node's own time is its host's, so one rule serves on air too: while paths are slower than usual, an offset
counts only if the node's own time bears it out, or if no queue could explain it. The wait ends, since a longer route may
be there for good. It is counted from when the source was first heard, or a node that was switched on early would have none left.

**One wrong host at a cold start.** Hosts within 40 ms of each other counted as a majority. A hub that was 28 ms out had
measured one true hub when its 0.7 s ran out, took the earlier of the two clocks, and gave that to the whole show. Random
whole shows draw host errors evenly up to a minute, so they met this once in a million.

So `ClockStorms` draws errors on a logarithmic scale, and only faults that can mislead a clock. It runs no media, and fails
any node that is on air 5 ms out. Whole storms were also run with most faults made restarts, queues and one-way delays.

| | before | after (65c1fa5) |
| --- | --- | --- |
| clock storms that failed | 14 of 960, by up to 87 ms | 1 of 8,960, by 6.6 ms, before the last change below |
| the same, with 5 to 10 faults, mostly at one hub | | 9 of 16,000 |
| biased whole storms that failed | 4 of 1,000 | 0 of 4,000 |
| five of the failed drills, each on 400 other seeds | 716 of 2,000 | 0 of 2,000 |
| slowest of 60 starts with 5, 15, 30 and 60 ms of jitter, four paths | 1.4, 1.7, 2.7, 3.3 s | 1.4, 1.9, 2.6, 3.7 s |
| the same, one path | 1.5, 2.7, 3.4, 3.9 s | 1.5, 2.6, 3.7, 4.7 s |

The one failure locked on an old reading, because runs of probes had grown to 2 s while it waited. Off the air they now stay
under 0.6 s. Of the nine, six had a host that was wrong by just half the queue, which looks exactly like a true host on a
longer route. The other three were 5 ms out, after faults that outlasted the first seconds of the wait.
At 17fda6f, with starts spread over up to 2 s, 8,000 clock storms had no failure. Random whole storms draw one-way delay steps again.

## Who follows whom

| | all follow each other (77a9b5c) | each follows its seniors |
| --- | --- | --- |
| bad hosts, median p99 | 0.36 ms | 0.50 ms |
| three hubs, each link 4 ms lopsided the same way round | 0.01 ms | 2.05 ms |
| a true hub lost while another is wrong: seeds over 1 ms in a minute | 5 of 8 | 0 of 24 |

The guess was that lopsided paths would drive a ring of followers ever faster. In that test they cancel, and the ring is
also the more accurate on a good day. It loses when the hosts cannot agree: no clock then anchors it, and it walks off.
One wrong or lost hub must move nothing, so seniority stays. It is by time on air, not by name, so a timekeeper that has
just restarted, and knows its drift least, leads nobody.

## Beside chrony

`clock_contest` runs nine routers and three venues as real processes through the link emulator, with 20 to 80 ms, 5 ms of
jitter and 0.5% loss in runs of 4. One hub and two venues are up to a minute off, drift 200 ppm, and step halfway. Beside
them `chronyd -x` 4.3 polls once a second, with a server for each path to each timekeeper, over links set like `v1`'s.
Its clock is left true. Runs took 150 s, all at once, on a busy 32-core machine, at 1cbe262. Figures are the p99 in ms after
the first 20 s.

| run | `v1` (a minute off, 200 ppm) | chrony | chrony, `xleave maxdelayquant 0.2` |
| --- | --- | --- | --- |
| 4 paths, seeds 1, 2, 3 | 0.11, 0.23, 0.08 | 0.24, 0.28, 0.33 | 1.54, 1.16, 0.97 |
| the same, with one way 100 ms slower for 15 s, and 150 ms of jitter for 10 s | 0.20, 0.11, 0.20 | 0.19, 0.30, 0.79 | 0.77, 0.69, 1.91 |
| 1 path, seed 1 | 0.16 | 0.60 | 0.71 |

Over all 84 nodes of those runs, the worst p99 was 0.42 ms, and the worst sample 0.68 ms, in the first 20 s. All were
seen to be locked within 1.6 s of the launch, and chrony within 2.0 to 8.4 s. This does not show a better estimator than
chrony's: framelock probes twice a second when settled, and 25 times a second at first and on busy links. chrony also meets
1 ms here. It could not give the lock in a second, a time that never steps, or a time shared by hubs whose hosts disagree.

One run of 50 s at 9bd79a5, with the stricter lock and fewer probes, on four paths: every node locked within 0.7 s. The p99
was 0.21 ms for `v1`, 0.27 ms for the worst node, and 0.20 ms for chrony.

## How a node starts, at 4.0.0

A node sends no frames until it has locked. That takes about a second, and needs an estimate that is good to 2 ms. If a
node is slow to lock, there are two likely causes:

- **Jitter** makes the estimate noisy.
- **Every path is slower than the show file says.** The excess might be a queue in one direction, which would put the node out by
  half of it, so the node waits for it to drain. It does not wait if its host clock agrees with the estimate. If the wait ends, and a
  queue one way explains its host clock within 2 ms, it believes that.

The node does not wait for ever. After 2 s it doubles, each second, the error that it will accept. So an excess of 16 ms
holds it for about 4 s, and one of 100 ms for 7 s. That is why `delay_ms` should be right. Too short a figure slows the
start, and too long a one hides a queue. One that is left out counts as 80 ms.

Each node saves its show time every 10 s, once paths of their usual speed have borne it out. A process that starts again within about two minutes, on the same boot,
judges slow paths against that time in place of its host's. So a restart behind a queue or on a longer route ends on the right time, whatever the host clock says.

A timekeeper that starts joins the show's time if there is one: from other timekeepers, or else from a router or desk that stayed on
air. Only if there is none does it take the median of the host clocks. It listens first, in case it has missed someone:

| it hears | it listens first for |
| --- | --- |
| every timekeeper | 0.25 s |
| a majority, whose clocks agree within 2 ms | 0.7 s |
| fewer | 3 s, and until it has measured all that it hears |

A time that came from too few hosts is only a guess, until most of the timekeepers' hosts agree with it or a production runs on it. If they agree on
another first, every node locks again on theirs, before any schedule starts. While too few run to settle it, most of those that are heard decide, and
a hub that is alone counts the hosts of all its routers. So one wrong clock does no harm by booting first, unless it is one against one, in two hubs.

A show that began on a wrong time keeps it, and steers back by 0.36 s an hour, under the alarm `clock_slewing`. To
correct it at once, stop every router and desk, and then start them.
