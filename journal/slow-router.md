# A slow router

## The problem

A production rode out a dead router and not a slow one. In `drills/slow-router.toml` the router that makes no picture
becomes a second slow to reach, and 1,342 of 1,500 frames repeated. Its peers waited for its measured delay before giving
its slot up, whether or not the lead had room for that. A longer lead has to be agreed through the very ticks that were late.

## What to wait for

One slow router lengthens two of the three hops, and one slow link lengthens one. So some hop is always untouched by a single
fault, and the two routers at its ends can seal without the third. `HopBudget` takes the least excess of any working hop as
delay that everyone shares, and waits for that at once. The rest is one router's trouble, and is waited for only once the lead has room.

That leaves the question of whether the lead should make room. Both answers were run on that drill, seed 1, at 67ed4e1. The
first is the second with the test against `limit` taken out of `HopBudget::measure`.

| the lead | extra delay | repeats | press to cut, p50 and p99, ms |
| --- | --- | --- | --- |
| follows any hop | 200 ms | 1 | 697, 1,016 |
| follows any hop | 1,000 ms | 1 | 1,695, 2,100 |
| follows a hop up to the show file's slowest path and 15 ms | either | 0 | 185, 264 |
| (the router is killed instead) | | 0 | 185, 264 |

Following keeps a third router that could cover a second fault, and makes every cut pay three times its slowness. The
second is in use. Its price is that a route which grows for good leaves the production on two routers, under the alarm
`router_slow`, until the show file is told.

Two more rules came with it.

- **Nobody gives up together with a slow router.** A give-up is a promise to refuse the owner's batch, and pays only if the other
  peer answers in time. With a slow one, a batch that was a few milliseconds late would wait for the slow router after all.
- **The slow router offers no commands.** If only what it receives is slow, its slots are on time, and it would judge cold
  cameras by its own long way to the venue.

Letting a peer take back its give-up when the batch does come was thought through, and is unsafe. With the owner's vote on one
side and the slow router's vote for empty on the other, a later ballot cannot tell which of them a dead third had joined.

## What we got wrong

- **A hub that had just recovered slowed cold cuts by up to a whole delay.** Its hops looked sound before the slow probes had left
  its measure of the way to the venue. Two of 4,000 `gray` runs showed it. For 16 s after trouble with both peers, a router now
  believes the show file if that is quicker.
- **Eight earlier takes were not enough.** When a hub returned, an operator's later takes overtook the first, which were refused: 18
  of 3,000 `cold-takes` runs fell under 90% acknowledged. The first answer was to share the burst among more operators, and `gray`
  found it again. The limit of eight is there for floods, and now applies only in one. What remained, 3 of 2,500, was the simulator's own
  doing: it sent a later take again through another desk, and left the earlier ones behind.

## A router that has just recovered

The independent check slowed one router by 400 ms for 4 s, and killed another soon after. The outputs froze until 1.35 s after the
recovery, and cuts took up to 1.7 s. Two things were wrong.

- **One survivor kept the other's ballot waiting.** The healthy router saw that the dead one's slot was overdue, and led a ballot. The one
  that had been slow gave the slot up, but would answer a ballot only after three of its own stale 800 ms hops. That wait is there so that a
  router does not *lead* ballots too soon. One that has given up has already judged the slot late, and now answers at once.
- **The measure outlived the trouble.** Jitter is the 90th percentile of 32 probes, so it stood for 29 more. With the third router dead, the
  lead followed the stale hop. Now three probes in a row, each under an eighth of that jitter, end it. A path's silence is still judged by the longer measure.

Repeats in four outputs, and the slowest cut in ms, with the routers in one hub:

| the second router dies this long after | 0.02 s | 0.1 s | 0.3 s | 0.5 s | 1.2 s |
| --- | --- | --- | --- | --- | --- |
| before | 264; 882 | 248; 882 | 208; 1,002 | 172; 1,722 | 31; 1,017 |
| answer ballots at once | 65; 1,033 | 40; 1,318 | 8; 1,033 | 1; 1,020 | 0; 1,017 |
| and end stale jitter | 0; 142 | 0; 142 | 0; 142 | 0; 142 | 0; 142 |

With `slack_ms = 0`, or in three hubs, a death within 0.1 s still costs up to 12 frames an output: no probe has yet shown the recovery.
Our first guess was the measure alone. The stances of the stuck slot showed the unanswered ballot.

## Why a million runs missed it

The random drills slowed one path, or the link between two hubs, but never all the links of one hub except in a storm, where repeats
are excused. Their hubs were as far from each other as from the venues, a venue had five cameras at most, so that few were cold, and
every production had the same delay. Four wider kinds were drawn, and seeds 1 to 300 of three of them were played on 2acd2c6.

| kind | runs that fail there | with unexcused repeats | such as seed |
| --- | --- | --- | --- |
| `gray` | 21 | 12 | 48 |
| `cold-takes` | 7 | 6 | 100 |
| `shared-cameras` | 6 | 5 | 26 |
