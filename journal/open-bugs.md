# Open bugs, and their tests
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
Each [known issue](../README.md#known-issues), in the README's order, with the tests that show it. Those tests are [expected to fail](../docs/testing.md#known-bugs).
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
A name in lower case is a case on real processes, in `tests/known_bugs/cases`. The others are patterns for `--gtest_filter`, or for `ctest -R` with `.*` in place of `*`.
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| schedules and logs | test |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| --- | --- |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A power cut needs all three routers | `MemberTest.KnownBugOneDeadMachine*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| An edit that was not reloaded holds up a start | None |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A slate waits for all the others | None |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Disks that are put back to copies | `MemberTest.KnownBugTwoDisksRolledBack*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A rehearsal on a copy of the stores | `KnownBug.ARehearsalThatBegan*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Two spares with a rehearsal's stores | None |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A peer's hung disk keeps out a new store | The last part of `MemberTest.AHungDisk*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A move, or a move back, while the other routers are off | `EarlierRouters.KnownBugAreMissed*`, `EarlierRouters.KnownBugThatStayOff*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A new `stores` with the upgrade | None |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A hub that was off runs a second schedule | `EarlierRouters.KnownBugThatStayOff*` shows its start |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A router whose state differs | `Divergence.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A cut while all disks hang | `AsRunLog.KnownBug*`, `aired_cut_is_not_in_the_log` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A power cut hides the cuts that full disks dropped | `AsRunDoubts.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| 503 after a power cut | `SealedLog.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| An export lacks a moved production's cuts | `MoveToNewMachines.KnownBugTheLog*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Two routers that have lost an earlier day | None |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A trial's desk puts the log in doubt | `MoveToNewMachines.KnownBugADesk*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Cuts that are dated ahead | `WoundBackLog.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| commands and reloads | test |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| --- | --- |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Undated takes | "with no date are refused" in `stale-takes.test.js`, `undated_take_crosses_a_swap_of_names`, `fresh_take_refused_with_an_old_one` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A near booking of a cold camera holds up the next command | `BehindAColdTake.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A retry gets 400 | `retry_is_a_mistake_after_a_desk_restart` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A retry through another desk undoes a newer command | None |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Another operator's preview | "the schedule keeps a tab's preview" in `console-choices.test.js` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Two consoles under one name | None. It was found by reading |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Two saves of one page, and a hub that missed an edit | `PagesOfAnOperator.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A breakaway moves to another level | `Breakaway.KnownBug*`, `Verdict.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A reload removes a booked or locked output | None |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A restart by hand takes a refused file | `LastGoodFile.KnownBugStandsIn*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A pair cannot end on its second twin | `VerdictOnTwins.KnownBugAPair*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A renamed gateway becomes another venue | `LastGoodFile.KnownBugARenamedNode*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| wrong or missing pictures and sound | test |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| --- | --- |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Unlike legs | `unlike_twin_legs`, with and without `--settings` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A level flips during a reload | `sound_flaps_in_a_reload` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A stray encoder | `stray_airs_in_a_pause` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Wrong timestamps, and a free camera's pause | `Numberer.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| The wrong pitch | `FreeSound.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A cascade's fade | `Cascade.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Lost cues | `DataIn.KnownBug*`, `TwinGateways.KnownBugAFreeCue*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Cues at twins after a jump, or a minute of silence | `TwinStream.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Every fallback was tried in vain | `FallbackWatch.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Stamps of playout while the delay glides | `PlayoutStamps.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| The hand-off's twin, and its formats | `hand_off_dark_when_its_twin_dies`, `HandOff.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| lost and late frames | test |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| --- | --- |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A small port, or jitter at every router | `KnownBug.ALossyRouter*`, `KnownBug.ASlowRouter*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Stops under leases | `Leases.KnownBug*`, `hiccup_repeats_in_another_hub` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| One replica and one twin receiver down | `*TwinLegs.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Twin gateways on separate encoders | `TwinGateways.KnownBugATakeover*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A NAT that moves every port | `BackToTheVenue.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A receiver that is held up | `Output.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| No core to spare | `KnownBug.ARoutersDeath*`. Late answers and the start of a burst need a real machine that is full, and have no test |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Overload, shed cameras and the advice | `KnownBug.ATenthTooMuch*`, `Congestion.KnownBug*`, `LeastDelay.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A take as late as the delay | `ColdCuts.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| clocks | test |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| --- | --- |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A show that began on a wrong time | `KnownBug.AShowThatBegan*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A start behind a queue, and its mirror | `KnownBug.ANodeWith*`, `KnownBug.ANodeWhose*`, `symmetric_route_blamed_on_a_queue` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A lead of over 500 ms | `Budget.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| NMOS, panels and tally | test |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| --- | --- |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Two receivers on one address | `two_receivers_one_address` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A damaged entry | `NmosSender.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A booking that is cancelled at a twin that is behind | `TwinsInTurn.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A replaced twin's SDP names | `twins_name_their_sdp_files_differently` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A go across two productions | `go_cuts_one_production_of_two` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Panels behind one address | `panel_cuts_anothers_protected_output` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Lamps | `lamp_blinks_when_a_twin_is_cut_off`, `TwinsOfTwoProductions.KnownBug*`, `lamps_stay_lit_after_a_crash` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Green lamps that two desks share | None |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| status and security | test |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| --- | --- |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| One silent level, and one destination that is off | `AirOfSound.KnownBug*`, `AirOfAReceiver.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| An incident's start, and a second fault | None |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A withdrawal beyond a break, and the token of `init` | `SpreadingToTwoProductions.KnownBug*`, `Init.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Shared keys | `VerdictOnTwins.KnownBugEachHasAKey*`. That panels and NMOS take no token has no test |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Copies draw a path away | `Refusals.KnownBug*` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
Where a line of the README names several triggers of one cause, the test has one of them.
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
## Seen before, and not shown by a test
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
None of these has been mended, so none is taken to be gone. [A seed plays another run in each build](failing-seeds.md), so a test that was pinned to one would soon fail for no reason.
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| what was seen | tried since, in the simulator unless it says otherwise |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| --- | --- |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| [Two repeats](independent-check.md#after-the-last-mends) with one router 400 ms slow | 24 seeds were clean |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A first replica [lacks 5 to 7 frames](standby.md#what-it-does-not-do) after one of three hubs slows by 400 ms | 120 runs had no repeat |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| [A repeat after a router's restart, and a skipped frame](match-test.md) while the other twin stalled | Not tried: it took hours on 48 machines |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Routers [did not vote for 20 s](independent-check.md) on a machine with a load of 370 | Not tried |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Repeats as the quickest path fails at the least delay | 60 seeds at 80 ms were clean |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A repeat with a replica dead and 1% loss in runs of 30 | One seed of 200 still has it, on `loss-in-runs` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| A fallback two frames late | One seed of 200 still has it, on the drill of `dead-sources` 2004625 |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Cold cuts that take over 220 ms | One seed of 60 still has one, of 464 ms: `cold-cuts` 18 at 0.5 Mbit/s |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| `congested` [clears under a queue that never drains](queues-that-stand.md) | It stood for 44 s in eight scenes with the routers' ports limited |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
| Advice of 302 ms where 112 is right | One seed of 36 still has it: `--gtest_random_seed=21` on `LeastDelay.TheAdviceAllowsForPathsThatFailTogether` |
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
## What the tests cannot see
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |

| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
- `PowerCut.*` tears saves and drops unsynced writes, but only on a model of a disk, and not for `incidents.db` or a migration.
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
- The [independent check](independent-check.md) has no wrong clock, slow or full disk, data flow or free-running sound.
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
- That check gained excuses after it had failed: stops of 5 to 10 ms, sound that is 17 ms late, three for cold cuts, and no answer to a token that ends. [Each has its reason](bug-tests-that-were-eased.md#excuses-that-stay). Only its full run checks the median of cold cuts.
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
- The drills' judge excuses carried cameras under any `limit` on a hub's only router, and some fallbacks. Under two faults, other than a dark camera, it counts a gap from both twins as a repeat.
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
- `DISABLED_LiveFull` is off, `LiveIndependent` can end as skipped, and some tests of congestion [fail on other seeds](failing-seeds.md).
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
- `768-flows` at 25 Mbit/s, `every-camera` and `ten-times` [fail on 32 cores](../docs/performance.md).
| A save of over 1 MiB on a full disk | `FullDisk.KnownBugASnapshotLarger*` |
