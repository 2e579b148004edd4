# Congestion control as a machine, and its rare seeds

The rules of [false-congestion](false-congestion.md) had grown in one class, and two tests of them failed on rare seeds. The class
became a detector and a controller of five states (608056c). That mended nothing by itself. Traces of the failing seeds
showed that most of the causes lay outside it. All figures are from the simulator, with `--gtest_random_seed`.

| test | seeds | failed before | failed after (b4d01b2) |
| --- | --- | --- | --- |
| `AMachineThatStopsIsNotMistakenForIt` | 200 | 13 | 0 |
| `SpareProtectionGoesBeforeAnyPicture` | 200 | 1 | 1 |
| `ASqueezeThatBeginsWhileTheVenueIsStoppedIsStillSeen` | 33 | 4 | 0 |
| `PreviewsAreShedAndCutsStillLand` | 33 | 7 | 6 |
| `ACameraThatIsShedTowardOneHubStaysWarmForAnother` | 33 | 7 | 7 |
| the other nine | 33 | 0 | 0 |

## A hub that stops
The venue had been taught to excuse its backlog, but nobody had asked why the backlog was so large. Routers that woke found their LAN
links lapsed, and told the venue that the others were out of reach. It sent every frame in flight again, to each router alone, and the
queue reached 97 ms. Half a second that usually takes 27,900 packets took up to 80,484. A router that has stood still now waits for
fresh probes before it says so (7a802ca), and the most seen is 30,732.

| the venue excuses a queue | failed |
| --- | --- |
| never, for a hub's stop | 1 of 60 |
| when a whole router returns (608056c) | 2 of about 120: with 8 lanes left of 12, one path carried too much |
| **when two or more lanes return together** | **0 of 200** |

The old sign was any lane's return, which happens by chance. With it, 3 seeds of about 270 ignored a real squeeze until the queue overflowed.

## Two cameras on paths cut to two thirds
Without spare protection they just fit, yet path 1 never drained: 0.7 s into the squeeze its queue averaged 93 ms, and path 2's 50. Rows were dealt
with ties going to the lowest path, which carried 10% to 31% more than the lightest. Now the paths take turns (e320ec0), and all four average 76 ms.

That made matters worse at first. Even queues overflow together, where uneven ones had lost only one path's packets.

| change | seeds of 200 with a repeat |
| --- | --- |
| even dealing | 6 |
| paths over 15 ms count as full once one passes 20 | 1 |
| the venue plans as soon as a report shows a full path (749058c) | 1, the same |
| a report gives the queue of the last 21 ms, not 42 (ba70248, undone) | 3 of about 30, which were shedding when they should have been lean |

The last was a wrong guess: fresher news seemed free.

## Twins
In a model of two controllers on one queue, one twin sent idle cameras and the other none, for good. Having been lean, it waited two more calm
seconds, by which time the first had filled the queue and made it lean again. Now the return of protection is a step like any other, and
their shares are within 10%.

## What is left
- Seed 165 of the two cameras shows one repeat. Its queues stand at 19 to 20 ms for one report, so one frame too many sets out.
- The previews' squeeze costs a few repeats on about one seed in five, mostly within 0.3 s of its start.
- The test of two hubs wanted four cuts on one output, and on about one seed in five it found fewer. [That is mended](bug-tests-that-were-eased.md).
