# Open bugs, and their tests

Each [known issue](../README.md#known-issues), in the README's order, with the tests that show it. Those tests are [expected to fail](../docs/testing.md#known-bugs).
A name in lower case is a case on real processes, in `tests/known_bugs/cases`. The others are patterns for `--gtest_filter`, or for `ctest -R` with `.*` in place of `*`.

| schedules and logs | test |
| --- | --- |
| A disk put back to when its partner dropped out | `Starts.KnownBug*` |
| Many large slates on air at once | `StillsTest.KnownBug*`, which counts turns and not seconds |
| Disks that are put back to copies | `MemberTest.KnownBugTwoDisksRolledBack*` |
| An earlier file wakes its own schedule, or begins afresh | None |
| A peer's hung disk keeps out a new store | The last part of `MemberTest.AHungDisk*` |
| Last words wait for a hung log | `last_words_wait_for_the_log` |
| Routers that share a low disk | `routers_that_share_a_low_disk_do_not_start` |

| commands and reloads | test |
| --- | --- |
| A near booking of a cold camera holds up the next command | `BehindAColdTake.KnownBug*` |
| Another operator's preview | "the schedule keeps a tab's preview" in `console-choices.test.js` |
| A pair cannot end on its second twin | `VerdictOnTwins.KnownBugAPair*` |

| wrong or missing pictures and sound | test |
| --- | --- |
| Delays that pass for another rate | `SoundRate.KnownBugOneStep*`, `SoundRate.KnownBugAQueue*`, `SoundRate.KnownBugABacklog*` |
| A free sound whose early leg comes and goes | `TwoLeggedSound.KnownBugAFreeOneAirs*` |
| A free sound whose early leg fails | `TwoLeggedSound.KnownBugAFreeOneLoses*` |
| Every fallback was tried in vain | `FallbackWatch.KnownBug*` |
| A hand-off's level of over 8 channels cannot be joined in mid-call | `HandOff.KnownBug*` |

| lost and late frames | test |
| --- | --- |
| A small port, or jitter at every router | `KnownBug.ALossyRouter*`, `KnownBug.ASlowRouter*` |
| A cut link to a hub that only receives | `KnownBug.ACutLink*` |
| Stops under leases | `Leases.KnownBug*`, `hiccup_repeats_in_another_hub` |
| One replica and one twin receiver down | `*TwinLegs.KnownBug*` |
| A short pause costs a late repeat | `*.FollowAPauseThatTheTimestampsLeaveOut*`, when the second leads |
| Twin gateways on separate encoders | `*.KnownBugATakeover*` |
| Uneven timestamps | `Numberer.KnownBugEvenPictures*` |
| A delay that keeps coming back | `TwinStream.KnownBugADelay*` |
| A replica that has just woken | `woken_replica_waits_for_its_venue` |
| A NAT that moves every port | `BackToTheVenue.KnownBug*` |
| A receiver that is held up | `Output.KnownBug*` |
| No core to spare | `KnownBug.ARoutersDeath*`. Late answers and the start of a burst need a real machine that is full, and have no test |
| Overload, shed cameras and the advice | `KnownBug.ATenthTooMuch*`, `Routers.KnownBug*`, `Congestion.KnownBug*`, `LeastDelay.KnownBug*` |
| A take as late as the delay, and a late fallback | `ColdCuts.KnownBug*`, `Fallback.KnownBug*` |

| clocks | test |
| --- | --- |
| A slow lock | `KnownBug.ANodeWithAWrongHostOn*` |
| A lead of over 500 ms | `Budget.KnownBug*` |

| NMOS, panels and tally | test |
| --- | --- |
| Lamps | `lamp_blinks_when_a_twin_is_cut_off`, `TwinsOfTwoProductions.KnownBug*`, `lamps_stay_lit_after_a_crash` |
| Green lamps that two desks share | `green_lamp_dark_with_two_desks` |

| status and security | test |
| --- | --- |
| A second fault is put to the first | `TwoFaults.KnownBug*` |
| An incident that is dated ahead | None. `OneFault.ThatStoodOnATime*` shows that it stays over |
| A withdrawal beyond a break | `SpreadingToTwoProductions.KnownBug*` |
| Shared keys | `VerdictOnTwins.KnownBugEachHasAKey*`. That panels and NMOS take no token has no test |
| Copies draw a path away | `Refusals.KnownBug*` |

Where a line of the README names several triggers of one cause, the test has one of them. What cannot be helped is a limit, and [its tests are listed apart](wrong-answers.md).

## Seen before, and not shown by a test

None of these has been mended, so none is taken to be gone. [A seed plays another run in each build](failing-seeds.md), so a test that was pinned to one would soon fail for no reason.

| what was seen | tried since, in the simulator unless it says otherwise |
| --- | --- |
| [Two repeats](independent-check.md#after-the-last-mends) with one router 400 ms slow | 24 seeds were clean |
| A first replica [lacks 5 to 7 frames](standby.md#what-it-does-not-do) after one of three hubs slows by 400 ms | 120 runs had no repeat. In 80 more, no replica in a healthy hub lacked a frame |
| [A repeat after a router's restart, and a skipped frame](match-test.md) while the other twin stalled | Not tried: it took hours on 48 machines |
| [A skipped frame](bug-drills-stall-each-other.md) after a router's restart, in `LiveDrill.BadRouters` | 12 live runs were clean |
| [Both gateways left out one frame of a free sound](bug-uneven-sound-starts-late.md), at 12 frames a second on a very busy machine | Seen in 2 of 24 live runs. Not traced |
| [One frame that neither twin receiver sent](independent-check.md#records-of-the-testers-own), as two routers came back from a power cut | Not tried |
| Routers [did not vote for 20 s](independent-check.md) on a machine with a load of 370 | Not tried |
| Repeats as the quickest path fails at the least delay | 60 seeds at 80 ms were clean |
| A repeat with a replica dead and 1% loss in runs of 30 | Seeds 1 to 200 of `loss-in-runs` [passed](failing-seeds.md#sweeps-for-300), with no mend. At `5adae3b4` seed 26 fails: one of the eight pictures that try the standby never came |
| Cold cuts of 227 and 238 ms, in `cold-cuts` 37 at 20 Mbit/s | Not tried. One of 464 ms was [traced to a burst](failing-seeds.md#sweeps-for-300) |
| `congested` [clears under a queue that never drains](queues-that-stand.md) | It stood for 44 s in eight scenes with the routers' ports limited |
| Advice of 302 ms where 112 is right | One seed of 36 still has it: `--gtest_random_seed=21` on `LeastDelay.TheAdviceAllowsForPathsThatFailTogether` |

## What the tests cannot see

- `PowerCut.*` tears saves and drops unsynced writes, but only on a model of a disk, and not for `incidents.db` or a migration.
- The [independent check](independent-check.md) has no wrong clock, slow or full disk, data flow or free-running sound.
- That check gained excuses after it had failed: stops of 5 to 10 ms, sound that is 17 ms late, three for cold cuts, and no answer to a token that ends. [Each has its reason](bug-tests-that-were-eased.md#excuses-that-stay). Only its full run checks the median of cold cuts.
- The drills' judge excuses carried cameras under any `limit` on a hub's only router, and some fallbacks. Under two faults, other than a dark camera, it counts a gap from both twins as a repeat.
- `DISABLED_LiveFull` is off, `LiveIndependent` can end as skipped, and some tests of congestion [fail on other seeds](failing-seeds.md).
- `768-flows` at 25 Mbit/s, `every-camera` and `ten-times` [fail on 32 cores](../docs/performance.md).
