# Parity that was too thin for long runs of loss

**Found by** `code_risk`, when [tall blocks](tall-blocks.md) and [every-byte](every-byte.md) saved bytes, and accepted then. With a router dead and 1% loss in runs
of 30, a large frame was up to 88 times likelier to be lost than at 5b4627a.

**Cause.** A block of 24 rows needs less parity for scattered loss, but the frame has half as many blocks to share a run. A copy that another hub doubled had less
again. Whole copies of small frames were chosen on the hope that their parity mends nine holes in ten.

**Fix.** Blocks have 12 rows of data again, and every copy at least twice that. Whole copies must meet the risk by themselves, so at 1% loss small frames are coded.
One kind of cover and three constants have gone.

**Test.** `Protection.ADeadRouterLeavesALargeFrameAThirdOfItsPacketsToSpare`.

Frames lost in ten million at 1% loss, in runs of 4 and of 30. The column for 5b4627a is its code under today's `code_risk`. Counts differ by about their square root.

| frame | what dies | 5b4627a | d6471da, from [every-byte](every-byte.md) | now |
| --- | --- | --- | --- | --- |
| 375 kB | a router | 57; 9,317 | 142; 18,794 | 59; 5,954 |
| 750 kB | a router | 108; 2,934 | 68; 13,241 | 124; 1,193 |
| 2 MB | a router | 9; 6 | 169; 531 | 10; 6 |
| 750 kB | a path | 0; 250 | | 0; 268 |
| 750 kB | a twin | 141; 3,543 | | 142; 3,655 |

**Cost,** in packets for each of data of a 300 Mbit/s camera. Cores were not measured. They follow packets, though a shorter block is cheaper to code.

| | before | now |
| --- | --- | --- |
| four paths | 1.77 | 2.02 |
| two paths | 2.34 | 2.68 |
| twins | 2.36 | 2.70 |
| twins that slice | 2.51 | 3.02 |
| `duplicate` | 4.04 | 4.09 |

A full-rate row now fills two batches, so a sound that rides is given a seat in each.

**Left.** A sound that [rides](riding-sound.md) with its picture keeps its smaller parity. That is safer than alone in most cases, and less safe in runs of 30 when a twin dies.

**A first try** gave each twin 15 rows, for 2.53 packets, and lowered its test from four spare rows to three. A second reader worked out that a lone
twin's frame was then six times likelier to be lost to scattered loss. Each now sends 16. The first table's row for a twin is of 15.

**A wrong guess** was that this parity made `loss-in-runs` fail. That was the [schedule](bug-slots-of-a-returning-router.md).
