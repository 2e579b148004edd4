# The schedule: consensus on every frame, with no leader

## The problem
A router that airs a frame without knowing every switch up to it may show the wrong camera. So agreement has to
advance once a frame, and through the death of any router, with a budget of 60 ms from press to cut. A leader cannot
do that: etcd, tuned for a 160 ms round trip, was measured to stop for 1.7 s when its leader died, which is 86 frames.
Each router therefore owns a slot in every tick, and a dead owner's slots are emptied by the other two in the same
three delays that the lead already allows. docs/schedule.md has the rules. This entry has the choices that turning
them into code called for.

## Stances, not events
The rules were first modelled with a growing set of facts (gave up, promised, voted). On the wire a router sends only
its present stance on a slot: promised ballot, last vote, decision. A stance only moves forward, so the newest report
makes up for every lost one, and there are no acknowledgements, sequence numbers or resend timers. That it loses
nothing that safety needs is checked on the real `Slot`: 579,237 states, with two classic ballots, and none decides
two values.

Slots are kept as runs of equal neighbours, and every step acts on a run. So "ballots over ranges" needed no second
mechanism, and a day of unsealed ticks costs what one does.

## Three plain choices that lost
Commit 263c8e0 has all three. The figures are simulated, with three routers 1 ms or 85 ms apart and 5 ms saves. The
burst is 400 switches a second for 10 s.

| choice | plain | kept |
| --- | --- | --- |
| Pass every decision on at once, or let hearsay wait for the next tick's report unless the peer shows that it lacks it | 2 reports a tick to each peer when quiet | 1, of 112 bytes |
| Count a ceiling from the sealed tick, or from the slower of two clocks. Time to seal a 5 minute gap, 1 ms and 85 ms apart | 1.1 s and 81 s | 4 ms and 256 ms |
| Save a snapshot each time, or save ticks until they outweigh the snapshot. Bytes written for each switch | 15,178 | 268 |

Waiting costs no time that matters, because a peer that lacks a slot gives up on it, and that is answered at once:
the least slack in 300 matches was 15.9 ms, against 15.3 ms for the plain version.

A ceiling from the granter's clock alone would let one clock that is a day fast put a restarted router's floor a day
away. Hence the slower of two.

In that burst, reports between hubs are about 5 kB, four a tick, since a batch is repeated for a whole round trip.
That is 1 MB/s to a peer on each path, under 3% of one camera, so it was left.

## The first tick is a median
The first plan took the latest of the three routers' first ticks, each fixed when its router started. One fast
clock then darkens the show for as long as it is fast (the mutant `latest-first-tick`). A median of those would be no
better: two routers may have waited an hour for the third, and their offers be long past. So an offer is fixed for each
roster, not each incarnation. All three are then made after the last router started, and their median is safe from any
one clock.

## The lead
Inside a hub the lead is 30 ms: with up to 20 ms of waiting for the next slot, that leaves 10 ms of the 60 for the
desk. Between hubs it is the formula plus 22 ms: 6 ms of patience, and 16 ms to send the frame. These follow from the
budget, and were not tuned. An owner that is known to be silent or below its floor is not waited for at all, so only
the first few ticks after a crash use the whole lead.

## What we got wrong
- **A short report breaks the two-disk rule.** In the model a message carries its sender's whole state, so hearing
  "I have saved tick 10" implies having tick 10. A real report does not. A router could count a peer's disk for a tick,
  then hand that peer's replacement a state without it. A peer's disk now counts only for ticks that were sealed here
  when its report came. This was found by reasoning: 40,000 storms missed the mutant, so a scripted test holds it.
- **A rise in the lead made every peer look late.** The whole-show simulator found it, when one hop got 250 ms slower:
  17 ticks closed at once, and whoever sealed the new lead first contested slots whose owners had not heard of it. It
  cost up to 5 frames. Lateness is now judged by the old lead until everyone can have learned the new one.
- **A take could land before it was pressed**, in the slot of a router with a slow clock. If it aired unsaved and a cold
  start followed within a frame, its retry was refused, where it should have been `unknown`. Storm 333722 showed it,
  and no earlier seed. A take now never lands before its press.
- **Catching up was throttled by time alone**, so a router that had taken one catch-up waited 100 ms for the next.

## What is left
A router that dies just as a second is more than 6 ms late with a batch leaves that slot to a classic ballot. Inside a
hub that fits in the lead. Between distant hubs it costs frames. The exposure lasts about 60 ms, after which the
survivors know that the third is silent, and wait for each other.

## Reports and saves at 4.0.0

Routers send each other one kind of message, a **report** of all that the peer has not confirmed. A quiet
production sends each peer one report of under 150 bytes a tick, and saves how far it has come once a second. A batch goes in two
reports, and again each round trip until it is confirmed, unless it fits in the one packet that a report costs anyway.
A router puts at most 16 KiB of commands in a tick, shared among its productions that have any, and at most about 110 takes or
14 of the widest salvos for each. The rest wait for the next, and operators share the room evenly. A tick that holds commands is saved at once, unless a save began within the last 30 ms. Then it goes with the
next tick, so a burst costs half the syncs.

## The lead, slow routers and cold cameras, at 4.0.0

To work it out, let `d_op` be the delay from a slot's owner `o` to a peer `p`, and `q` be the other peer. Whoever
crashes, every live router knows the slot `max(d_op, d_oq) + max(2 d_pq, d_op, d_oq)` after it closed. The lead is the
worst of that over the three owners, plus 22 ms, and at least 30 ms. In the second row each delay is 25 ms, which gives
25 + 50 + 22 = 97. Where the show file's delays make that worst case over 160 ms, a third of the excess is added, up to 20 ms. It is for a busy router
that must send every output just after a death.

The delays are measured, with their jitter and as if the best path were lost, unless the next is slower than it by the show
file's slowest delay and 30 ms more. A new lead is agreed through the schedule. The way to a router that is down counts as it was last measured, or as the show file gives it if that is less.
[`slack_ms`](../docs/slack.md) adds to the lead.

### A slow router

The way between two routers is a **hop**. One slow router lengthens two of the three hops, and the other two routers can
do without it. So a router that is slow, lossy or stuttering is treated as a dead one, and costs no more.

| a hop | the lead | its slots |
| --- | --- | --- |
| grows, but no further than the show file's slowest path plus 15 ms, as when a path fails | follows it | are waited for once the new lead is in force, and given up until then |
| grows beyond that | stays, and `router_slow` is raised | are given up, and the slow router offers no commands |
| grows along with every other working hop | follows it, up to 1 s | are waited for at once |

With hubs 20 ms apart and no jitter, say, the lead is 82 ms. If one hub becomes 300 ms slower, the lead stays at 82 ms and cuts are as
quick as before. But the production is then running on two routers, until the slow one's reports keep pace again. A hop between hubs that has been longer for 30 s, or
ever since the routers started, counts as usual, unless it would need a lead of over 500 ms. Then it is waited for only if the show file gives it.

### Promising a cold camera

A **cold** camera is one that no router has asked its venue for. A take of it must be given a frame that will arrive.
Routers usually keep the take out of their slots until they have its [backlog](../docs/internals/media.md#backlogs) in hand, and name the first frame of
that. When they cannot, the slot's owner names the later of two frames.

- **Expected.** The first that is captured after the replicas' requests reach the venue, if the desk's command came to all
  of them as it usually does, and each request's best path is lost.
- **Certain.** The first that a replica could still fetch from the venue's recent frames, if it heard of the take only
  from the owner's batch, by way of the third router. A replica asks for the cameras of every batch that it hears of, and
  no batch is decided without being heard.

The second matters when a command was held up, as in a hub that was cut off, or when the delay is short for the distances.
