# A slow router cost a rare frame at a port for ten copies

**Found by** the [sweeps](failing-seeds.md#sweeps-for-300) of `sick-routers`, in about one seed of a hundred. Which seeds fail moves with any change:
at `3a319994` the four that were first found pass, and 154 fails.

There were four causes. In three, the receiver took a wide port for a short one, and so held back the only sound copy.

| cause | seen in | fix | test |
| --- | --- | --- | --- |
| A standby in another hub caught up at 2.5 frames a period, each as up to four copies. | 175, at `9bda472d` | It catches up at five copies a period. | `FarStandby.*` |
| The schedule stood still, and only a slow standby's lone frames came. Their 35 ms passed for a queue. | 154 | Other hubs are not timed while a sound router of this one has lately been heard. | `LoadMeterTest.AnotherHub*` |
| The budget takes the median of three periods, but skipped one that showed room for five copies. So periods of 9, 6 and 0.4 gave 0.4. | the short scene below | Any median that is a measure counts. | `LoadBudget.*` |
| A first replica that has become slow looks like a queue until it is overtaken. The port then stayed short, and the standby's copies were spare. | 185 and 188, with the three above mended | The budget goes back to what it was before those waits. | `LoadControl.*` |

Each test fails without its fix.

**Cost.** A far replica's backlog of four-copy frames leaves in twice the time, though no frame is paced to end later than it could before. When the last router of the receiver's hub
dies, the budget has no measure for 250 ms.

## Every run
All are simulated. The short scene is the drill's first 2.2 s, with only `london/r1` 90 ms slow. Figures are seeds that pass, and repeats in all.

| short scene, with a port for | before | pacing alone | the first three fixes | all four |
| --- | --- | --- | --- | --- |
| five copies, seeds 1 to 60 | 31; 277 | 42; 143 | 41; 115 | 44; 43 |
| 6.25, seeds 1 to 100 | 89; 60 | | 98; 13 | |
| 6.25, 150 fresh seeds | 137; 41 | | 144; 18 | 147; 10 |
| 7.5, seeds 1 to 200 | 198; 33 | | | |
| ten, seeds 1 to 200 | 199; 8 | | | |
| six, two outputs of 300 Mbit/s, 7 seeds | 7; 0 | | | 7; 0 |
| the same with `duplicate` | 1; 31 | | | 3; 8 |

At five copies, the second fix alone gave 31; 280, and the third 31; 277. At 6.25 the third gave 90; 58.

| seeds that pass | before | the first three fixes | all four |
| --- | --- | --- | --- |
| `sick-routers` 1 to 200 | 199 | 198 | **200** |
| 200 from 9,200,001 | | 200 | **200** |
| 150 from 9,400,001 | | | **150** |
| 9100120, 9100121 and 9100135 | 3 | | 3 |
| `jittery-lan` 1 to 200, and 200 from 9,200,001 | | | 200 and 200 |
| `loss-in-runs`, the same | | | 200 and **199** |
| `overload`, `gray`, `single` and `far-hubs`, 100 each from 9,200,001 | | | all |

**`loss-in-runs` 9200055** has one repeat, 0.2 s after the first replica's death, and passes without these fixes. No allowance was in force, and the standby began that frame at once,
129 ms before it was due. It did not send it again, and why was not traced.

## What lost, and what is left
- **Holding each frame until its turn,** so that a frame of one batch is paced too. At five copies that gave 38; 151. With one output and a port for 7.5 copies, 55 seeds of 60 passed,
  against 57 without the hold and 59 with no fix at all.
- **That overflow was the only cause.** Of the six failures that were traced here, five came from the budget.
- A port for five or six copies still loses frames (`KnownBug.ASlowRouterCostsNoFrameAtAPortForFiveCopies*`). Nothing was run on real processes.

**At full rate.** With these and the other mends, at `963e3772`, `kestrel` passed 3 runs of 3, as did `9bda472d` in turn with it. The host's CPU time was 801 to 893 s, against 816 to 930 s. Venues sent the same bytes.
