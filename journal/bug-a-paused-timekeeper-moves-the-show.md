# A paused timekeeper moved the whole show

**Found by** stopping the senior timekeeper's `CLOCK_MONOTONIC_RAW` for 30 ms, as a virtual machine's migration may. Every node followed it, and
the show stayed 30 ms out while each claimed 0.1 ms.

**Two causes.**

1. Under 40 ms, nothing outvoted the senior. Its time was show time by definition.
2. A jump makes one way look quicker and the other slower. A run of probes that spans it has the quickest of each, and so a round trip that is too
   short. That became the usual one, and from then on the jump was explained as a queue. This is why the senior heard no source, and never steered back.

| option | verdict |
| --- | --- |
| Lower the 40 ms at which camps differ | No. Lopsided paths give sources lasting offsets of several ms, and a receiver must follow its own hub whatever the rest say. |
| Trust a jump of the host clock against the crystal | No. It is just what a step of the host looks like, and a guest with no agent has none. |
| The paused timekeeper gives up its rank | No. After pauses in turn all are behind, and the new senior keeps what it has yet to slew out. Its own hub also follows it by nearness. |
| Vote on changes of offset, and tell others the corrected time | Chosen. |

The first three were argued, and not built.

**How it works.** A probe that is over 2 ms quicker than its way's floor puts the peer in question. The run is dropped, with every probe then in flight,
and the next run is clean. If its round trip is as before and its offset is not, a crystal has jumped. `time_missed` says whose: the side that most
hosts bear out, or else the larger side, or else the later. The node that lost time adds it at once to the time that it tells others, and slews only
the time that it airs by. Others leave out a source that has jumped for 4 s, which is longer than it needs. This replaces `contradicted_by`, which began again from the one probe that spanned the jump.

**Result.** In `ClockPauses.*`, with 5 ms of jitter and pauses of 5 ms to 20 s, no other node moves by 2 ms. With all five timekeepers paused in turn, 0.3 to 3 s apart, none moves by 3 ms.
The clock's tests also pass on eight other seeds.

**What real processes then showed.** With three timekeepers paused in turn, half a second apart, the show still lost the time. The hosts had been compared by their offsets, which say nothing once show time is
apart from them, so now their jumps are. And a second pause within the clean run spoilt it, so a round trip that seems shorter must now be seen twice.

**Limits.** If every timekeeper that is heard pauses within about half a second, the probes are those of hosts that have all stepped, and show time follows the hosts at 100 ppm.
A jump of under about 2 ms is followed, and steered out at that pace too.

## A lock on slow paths claimed too much

A node with a wrong host that locks behind a queue has the same probes as one on a longer, symmetric route. So it cannot be right in both. It used to
claim 0.06 ms while 20 ms out. Now it adds what the excess could hide to `error_seconds`, and raises `clock_in_doubt`. The doubt is kept out of the error that the clock
itself works with, since that would widen what it accepts from its sources. It is measured against the show file's round trip, and not the one
that becomes usual after 5 minutes, or it would end with nothing learnt. A time in doubt is not saved for a restart.
