# Every byte that a venue sends

## Problem
After [tall blocks](tall-blocks.md), venues sent 1.99 times the bytes that `kestrel.toml` needs, and 2.73 in `twins.toml`. The aims were 1.95 and 2.6. A frame
was also eleven times likelier than at 5b4627a to be lost when a router died amid long runs of loss.

## The count
A tap in the simulator listed each frame that left a venue, and the judge's list said whether it was needed. Figures are at b4eebdc, for each byte
that was both needed and sent.

| | Kestrel | twins |
| --- | --- | --- |
| data | 1 | 1 |
| padding | 0.001 | 0.001 |
| parity, second copies and resends | 0.770 | 1.340 |
| headers, 92 bytes a packet with IP and UDP | 0.117 | 0.155 |
| frames after a camera's last use | 0.115 | 0.221 |
| frames in a gap between two uses | 0.010 | 0.027 |
| frames before a cold cut, backlogs included | 0.017 | 0.004 |
| cameras that were never shown | 0.002 | 0.002 |
| sum | 2.033 | 2.750 |
| as reported, since a preview counts as needed from its press | 1.994 | 2.734 |

Neither drill has proxies, or frames small enough for whole copies. Under 2% of frames had more packets than their code gives at 1% loss, so
resends and second copies are next to nothing. Probes and other control packets are not in the simulator's count. Live runs, which count them, gave 1.99 and 2.75.

So there are two things to save: parity, and the 14 frames that usually followed a cut.

## Options
| | Kestrel | twins | |
| --- | --- | --- | --- |
| b4eebdc | 1.994 | 2.734 | |
| a venue is told at once that a camera is dropped | 1.968 | 2.689 | kept. Kestrel's figure is with the next row |
| a silent router's subscriptions give way to its neighbour's | | 2.689 | removed by "Let a dead router's subscriptions lapse as before" |
| a copy that another hub doubles has 38 rows, not 42 | **1.925** | 2.689 | kept |
| each twin sends 27 rows, not 28 | | 2.605 | "Try a row less from each twin", the loser |

**After a cut.** Only new frames made a subscription urgent. An end waited for a routine repeat on one path, and then for the venue's next beat.
Now 11 frames follow a cut. Those were captured within the delay before it, or while the word was on its way, and had to be sent.

The longer tails, of 30 to 60 frames, were taken for a dead router's subscriptions. But they were still there with those dropped. Their length
fits previews that another operator displaced, which stay warm on purpose.

**A doubled copy.** A path's failure needs 38 rows. The other four are for a sudden loss of a fifth on all paths. By the binomial sum that costs
0.4% of frames with 42 rows, and 9% with 38. A production that survives a hub has two copies, and must lose both, which is 0.8%. The
rows come back when the other hub falls silent or asks for something else.

**Twins stay above 2.6.** Each must do alone, which is 2.52 with headers, and the frames that follow this drill's many cuts add 0.2. A row less from
each still misses the aim. By `code_risk --dies twin` it loses 1,355 frames in ten million when a twin dies, against 72, at 1% loss in runs of 4.

Blocks of 26 rows would save 1.6% more, by arithmetic, and were not built. A table has 64 rows, so a lone twin, or one of two paths, would have two rows less
to spare under heavy loss.

## Long runs of loss
A lane's rows left together, so a run on a path took only packets that counted. If a path's lanes take turns, part of the run falls on the dead
router's packets. Frames of 750 kB lost in a million, with a router dead and 1% loss:

| lanes take turns by | sends for a frame | runs of 4 | runs of 30 |
| --- | --- | --- | --- |
| not at all | 32 | 16 | 3,217 |
| even batches | 32 | 9 | 2,632 |
| full batches | 32 | 19 | 2,530 |
| packet | 1,001 | 1,624 | 4,464 |
| packet, each lane from another block | 1,001 | 10 | 1,942 |
| **whole rows, as many as fill a batch** | 44 | 15 | 1,428 |

The guess was that finer is better. But a batch that ends in mid-row hits some blocks twice, and turns by packet hit one block from every lane at once.

| `code_risk`, lost in ten million | 5b4627a: runs of 4 | of 30 | b4eebdc: runs of 4 | of 30 | now: runs of 4 | of 30 |
| --- | --- | --- | --- | --- | --- | --- |
| 375 kB | 57 | 9,317 | 133 | 27,468 | 142 | 18,794 |
| 750 kB | 108 | 2,934 | 63 | 31,832 | 68 | 13,241 |
| 2 MB | 9 | 6 | 150 | 1,916 | 169 | 531 |

A full-rate frame is now 4.5 times likelier to be lost in runs of 30 than at 5b4627a. No order wins back the rest: a dead router leaves it 115 packets to spare, where it had 184.
It is not free either, since a row of 23 packets half fills a batch.

## A fault found on the way
A venue that refused a camera's backlog marked the camera as shed. That also skipped frames of its carried and previewed subscriptions, for which there was
room. Cuts that end sooner brought it to light, in seed 8 of `dead-sources`.
