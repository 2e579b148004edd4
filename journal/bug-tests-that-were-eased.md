# Tests that were eased after they failed

**Found by** reading the history. Some tests lost a failing case, and both judges gained excuses. A second reader put each case back, and asked of each excuse
whether it can hide a broken promise.

## Cases that were put back

| case | now |
| --- | --- |
| The advice for scanning cameras with frames of varying size | It passes as it was written: `LeastDelay.TheyDoSoForCamerasThatScanToo`. |
| Carried cameras are back 2 s after a long queue | It passes as it was written, on 100 seeds of 100: `CarriedCamerasAreBackSoonAfterALongQueue`. But see below. |
| `ACameraThatIsShedTowardOneHubStaysWarmForAnother` | It failed 2 seeds of 100, both since its operators pressed that production under four times. They now choose evenly, and every take must be acknowledged. It passes 100 of 100. |

**Still open.** The long queue passes only because it lasts 5 s. For squeezes of 3.5 to 7.75 s, the cameras were back after 0.5 to 3.0 s.
Once shedding has drained the queue, a gateway cannot tell that the squeeze has ended except by sending more. It tries every 2.75 s here, and each try at a bottleneck
that stays risks pictures on air. [failing-seeds](failing-seeds.md) has the attempt at a shorter wait, which cost up to four times the repeats where they were many.
`Congestion.KnownBugCarriedCamerasAreBack*` shows it, and holds the wait under 3.25 s. Meanwhile a take of such a camera is cold.

`DISABLED_LiveFull` has been off since it was written. Both of its runs passed, in 65 s. It stays off because it measures no stalls: stopping its receiver
for 40 ms fails it. `LiveShort` and `LiveSlow` are the same test with fewer cuts.

## Excuses that were narrowed

| excuse | what it hid | test |
| --- | --- | --- |
| With two faults in force, a gap from both twins counts as a repeat | A dead twin and a dark camera were two faults, and the camera then excused the repeat. The manual promises no gap there. `camera_off` no longer counts. The product keeps the promise. | `JudgeTwins.ADarkCameraExcusesNoGap*`, `DarkCameraAtTwins.*` |
| A hub whose only router has a sick link is owed no carried camera | It began a second before the fault. Only a router that stops needs that, for its record. | `JudgeFrames.ASickLinkExcusesNoCarriedFrame*` |
| A token that ends is owed no answer | It began a second before a withdrawal, though only an expiry is rounded. So did the excuse for a 401. | Two new plants of the independent check |

## Excuses that stay

| excuse | why |
| --- | --- |
| A core's stop of 5 to 10 ms | It is measured by a watcher that outranks the show. It excuses only a frame that was not sent, whose playout it overlapped, and counts toward the 1% of stalls. |
| `LiveIndependent` ends as skipped | Only if it found nothing, and measured stalls cost over 1% of the frames or left no calm moment. A breach fails it however busy the host is. |
| Sound 17 ms late | The product changed, to AES67's limit, and the manual says so. `SoundOut.*` holds it there. |
| A cold cut is timed from the write of its request | The stamp comes before the write, so all of the desk's time counts. |
| The median of cold cuts leaves out bursts, and a far desk's way | The promise does too. Every cut, in a burst or not, is still held to the latest time. |
| No fallback is owed once a later take is pressed | The operator's cut wins. The wait starts again at that cut, and a booking excuses nothing. |
| A fallback may or may not have changed a sound | Only if that sound failed too late to be surely dead, and none aired before the next cut. |
| A dead venue's cost is a range in the console's test | Its width is the repeats of other kinds that the receiver counted, so with none it is exact. `OneFault.ALostMarkerIsPartOfTheOutageThatItMarks` now has the exact cost with some. |

## What is still not seen
- The median of cold cuts needs six. A run of `LiveIndependent` had one, and a full run eight, so only the full run checks it.
- Any two other faults still turn a gap from both twins into a repeat, though they are far from the receivers. That repeat needs an excuse of its own.
- Any `limit` on a hub's only router excuses its carried cameras, however roomy. Check 1 still holds the cameras on air.
- The independent check has no wrong clock, slow or full disk, data flow or free sound.

**Cost.** About 20 s of tests.
