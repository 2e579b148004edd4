# Tests that were replaced

A fault test's limits, timing, workload and seed may not change. A wrong test may be replaced only by one as strict, and someone who did not
write the change must check that. This is that check, from the release d0140889 to 006885ba.

It was done by reading, and nothing was run. It covers the difference of every changed file in `tests`, `src/drill/judge` and `src/sim/schedule`.
No drill of the release was edited. Where a row says **by name**, only the names of the old and new tests were matched, which is weaker evidence.

## Weaker

Worst first. Rows 1 to 8 are fault tests that were eased, or that fall short of the new promise.

| | test | how it is weaker | what makes it strict again |
| --- | --- | --- | --- |
| 1 | `TwinGateways.*` on `FreeCameraShow` | The workload was eased twice. In all of them, g2 is unplugged until g1 has numbered a picture. Four also start the camera 3 s later: `RepeatOneFrameForEachSlip*`, `FollowAPause*`, `TheSecondStandsBy*` and `KnownBugATakeover*`. So both twins no longer start beside a running camera. When they did, g2 led, `FollowAPause*` had a repeat 4 to 5 s after a 30 ms pause, and `RepeatOneFrame*` had 2 slips for 3. Neither was traced. The manual says that the first gateway leads a new stream | Delete `ShowLedByTheFirst`, `camera_starts` and the unplugging, and go back to `run_for(4s)`. Then make g1 lead. If either may lead, say so in the manual, kill whichever leads, run both ways under the old limits, and trace those two failures |
| 2 | `TwinGateways.TheSecondStandsByIfTheyGetDifferentStreams`, with no usable timestamps | Repeats are allowed for 2 s after the kill, where it was 0.5 s: 75 frames more. The product waits so that no cue airs twice, and the changelog says so. But this camera has no cues, and the manual's table still says "at once" | Go back to `run_for(1500ms)`. Make only data wait, or take over at once when routers say that the lead has gone. If the wait cannot be helped, keep the 0.5 s case as a known bug beside this one, and correct the table |
| 3 | Every live drill, through `judge/answers.cpp` | `max_cut_ms` and an answer's 200 ms are now judged after taking off stalls, and for answers slow syncs too. A stall of any one core counts, whether or not the take ran there. Stalls count even without real-time priority, when the show's own load passes for one. The sync probe shares the routers' disk, so routers that write too much excuse themselves. Nothing bounds `stalled_switches` | Judge the plain times, and only print the stalls beside a failure. `SimulatedDrill.*` keeps the plain limits, but has no real threads or disks |
| 4 | `LivePictures`, `LiveLipSync`, `LiveTwinGateways`, `LiveNamespaces` | They allowed no lost frame. Now a stall of 5 ms on any core excuses every frame that it touches in two windows, of one period and of one and a half (half in `LiveNamespaces`). The judge would give one frame. There is no total, and it applies at the moment of a kill too. `LiveLipSync` takes any older locked picture for a repeat, without comparing it with the last | Keep the old assertions, and report a run that needed an excuse as skipped, never as passed. At the least, use the judge's `Allowance`, excuse nothing near a planted fault, and require a repeat to equal the picture before |
| 5 | `schedule_sim storm`: disks that are put back | Every proposal of two routers that names a disk put back in place is dropped (`is_misled`), and in `converse` its sender is restarted. The design gives up much less: only a snapshot from within about 10 s of its partner's dropping out. So the harness does vouching's work, and this storm cannot find a hole in it. Six stories and `Starts.*` cover fixed cases | Deliver those proposals. Call `forgive_losses` only if the partner had dropped out and heard nothing since, the snapshot is within `kVouchingAllowance` of that, and the third is unheard |
| 6 | `PastProduction.IsNotVouchedForByTheFirstRouterToDropIt` | It waits 3 s before it requires doubt of a log that lacks an acknowledged cut. The release doubted at once. Both manuals allow 2 s | Delete the wait, or make it exactly the 2 s that are promised |
| 7 | `LiveUp.ReloadsOnAHungDisk*` and `TakesAReloadAfterItHasRefusedOneOnAHungDisk` | Neither successor has a hung disk. One traces the process, and the other has no fault. `up_starts_no_added_node_on_a_hung_disk` needs root, and looks only at the added node | Hang the gateway's save of its version. Require "the new show file is in use" within the old 30 s and 35 s, and that Ctrl-C there is no crash |
| 8 | `MovedProduction.ThatWentBackOnTheSameDay*`, and `SpareDisk.ARehearsalsCutsStayOut*` | The first ends by killing the old routers, where it restarted the new ones and the desks. So it no longer shows that the copy lasts. The others no longer cut the power of the router on the rehearsal's disk | End with `restart_on(moved, false)`, or a restart of the new routers and desks that keeps their schedules. Restart all three in `*AtAColdStart`, the third in its other show |
| 9 | The schedule's mutants | `no-lock` and `own-first-tick` went, though a store still has a lock and founders still agree on a first tick. `a-copy-keeps-its-ticket` was dropped with no result, and the storm drops a copy's ticket itself. The search went from 60 matches to 150, since `hasty-after-lead-rises` is first caught at 63 | Port the two, and add the third with a directed test. Give `hasty-after-lead-rises` a story, and go back to 60 |
| 10 | `CameraRemoval.CoversAFormatThatABookedCameraWouldLack` | No successor. No test reaches "their formats cannot differ yet" | Book a camera, apply a file that changes the output's format, and expect that objection |
| 11 | `ColdStart.AnUpgradeNeedsNoOrderAfterStartsThatWereCutShort` and `TwoDisksOfAnEarlierShowNeedAnOrder` | No successor was found. `FoundingThatAPowerCutInterrupts` uses empty stores, `Migration.MayBeCutShort*` ends before the founding, and `Catalogue.ARouterOnAnotherShowsDisk*` has one foreign disk | Interrupt the founding on migrated ledgers, and expect the old camera with no order. Start one of the show's disks beside two foreign ones, and expect nothing foreign on air |
| 12 | `TwinNumberer.ASlipIsCalledOffIfTheDelayPasses` | `TwinStream.ADelayThatPasses*` leaves out pictures that come 2 periods early for a while, and does not check the first 49 | Put -2 back, with arrivals that can be early |
| 13 | `OrderlyStop.*` | It looks only at the first power cut after each confirmation. It looked at all of those after the stop | Check every cut after the last confirmation |
| 14 | `ParkedRows.FiftyThousand*`, now `WaitingRows.*` | The limit was 50 bytes a row, and is 6 MiB, or 125 a row | Go back to 50 |
| 15 | `console-fallback`: "routers that were given different files say so" | Its successor expects only that `stills_differ` is absent. The alarm is still in the product, and no test raises it | Give two routers different stills, and expect it |
| 16 | `StoreFixture.EveryReleasedVersionOpensWhole` | It stops at `kLastReleasedVersion`, so format 5 can be released with no fixture | Write `version-5`, and go back to `kStoreVersion` |
| 17 | `LiveHandOff.WhiteAndBlackOfRgb*`, now in `ReadByFfmpeg.EveryRawFormat*` | 16 and 235 were exact, and may now be out by 1 | Also check the filter's output exactly, before the encoder |
| 18 | The `tsan` preset | It leaves out `whole_show` and `schedule_sim`. The simulators have one thread, so little is lost | Take them out of `FRAMELOCK_UNTESTED_FOLDERS` |

Rows 2 and 12 have since been [restored](one-table.md#a-takeover-by-arrival).

Two new tests promise less than they seem to. `LiveNmosNeighbours.TwoThatAreAskedAtOnce*` passes with nothing checked if its first round takes 500 ms, and should skip then.
`Seeds/CutsInASqueeze` allows lost frames, so it must never replace `Congestion.CutsAtTheStartOfASqueeze*`, which is unchanged.

## As strict

| test | why |
| --- | --- |
| `Fallback.KnownBugIsAsQuick*` | It is an expected failure. Its controls and limit are the same, and it searches 60 timings, with the old 15 among them |
| `OutputRemovalAndALock.*`, `CameraRemoval.AndATake*` | The first is new since the release. Each allows one more reason for a refusal, but requires that exactly one side wins at every lag, and that three outcomes are met. The old test forbade only that both win, at 22 lags against 90 |
| `SlowRouter.IsTrustedAgain*` | The same drill, moved into a function, with 15 more seeds beside it |
| The judge's shares, carried frames and windows | With no move there is one stint, and the old rules hold |
| The schedule's checker | It also requires each generation to hold every earlier answer. The old stories stay, among more. The warm-up is 14 rounds for 8, since tickets are drawn first, and a quarter of storms still have none. Seeds draw other runs than before |
| `KnownBug*` tests and cases that became ordinary or `--mended` | Each now requires what it failed to get. Three of `DataIn` are given room in the delay, as the design says, and a fourth has none. `expect_failure.py` now fails a crash |
| `Stamps.OneThatIsAhead*`, `Numberer.*`, the rest of `TwinStream.*` | The same or tighter limits, through the table |
| `SealedLog.*`, now `KeptLog.*` | The same doubts. A disk is hung where two routers must wait, since they would now start |
| `Controlling.OverloadedRouters*` | The rule has left the controller. `Machines/Shedding.*` checks it on whole nodes |
| `stores.test.js`, `LiveNamespaces`' slewed gateway, `LiveNmosNeighbours.AReceiverIsRefused*` | More is checked, or the workload is harder |
| Fuzzers, `PowerCut.*`, `StoreTest.*`, `AsRunFolderTest.*`, `Secrets.*`, `Versions.*` and the rigs | Ported to new types and formats |

## The promise was replaced

The successor is as strict on the new promise, but for the rows above.

| old | new promise | successor |
| --- | --- | --- |
| `HeldUp*`, `StallQueue.*`, `OlderThanItsConnection.*`; the patience in `AfterAnOutage` and `Dates.RetriesKeep*`; the order in `stale-takes`; the independent check's default range | Every command expires, a lower number is overtaken, and patience does not bound the landing | `OlderThanItsPatience`, `InFlight.*`; by name, `Expiry.*` and `Overtaking.*` |
| `CameraRemoval.*`, `LeavingSources.*`, `OutputRemoval.*`, `changes.test.js`, `tokens.test.js`, `Paths.NodesWithDifferent*`, `Refusals.AReceiverMaySend*` | One agreed version, and refusal by name | The same suites. `HoldsAtARouterThatMissesItByAnyFault` has 12 cases |
| `Verdict.*` on sound levels; by name, `Breakaway*` and `Outputs.*` | `Adopt` | `Verdict.*`; by name, `Levels.*` and `Adopting.*` |
| `NewLayers.*` and the rest of `ColdStart.*`; by name, `Custody.*`, `EarlierRouters.*`, `AddedAgain.*`, `RemovedOutput.*`, the store's `Moves.*`, `Upgrade*` and `Backup.*` | Show ids, tickets and eras | `MigratedLedgers.*`, `LiveUpgrade.*`; by name, `Eras*`, `Starts.*`, `Moves*`, `Stores.*` and `OldFolder.*` |
| By name, `LastGoodFile.*`, `LastShow.*`, `EarlierFile.*` and `LinkedFolder.*` | A node starts on its saved version | By name, `Folder.*`, `NewFolder.*` and `NamedFolder.*` |
| `Commands.TwoEmptyDisks*`, `ReceiverTime.*`, the orders in `MemberTest.*` | An empty store is no first start | The same tests and time limits, with an era |
| `MemberTest.AQuietProduction*` | A note is saved each second | Exactly that many saves, of under 150 bytes on average |
| The storm's foreign disks, and zombies with a whole copy | Links keep out another show, and a copy loses its tickets | `ChangeStorms` draws both kinds of disk. A clone that runs beside its original is no longer survived, by design. `is_challenged` also counts a seat that a zombie has asked for as the one bad disk |
| 13 mutants of rosters, ceilings, floors and origins | Seats and vouching | 30 new ones |
| `MoveToNewMachines.*`, the rest of `SpareDisk.*`, `Reload.AReceiverMustRestart*` | Numbered rows, and moves on air | The same suites; by name, `Moves*` |
| `PictureClock.*`, `TwinNumberer.ASlipStands*`, `DataIn.ASecondTimestampInAFrameGoes*`, `cue_airs_twice_*` | One table, and nothing is moved | `DataIn.WithNoRoom*`; by name, `Table.*` and `TableSearch.*` |
| `Codec.*`, `FactFile.AChange*` | Tagged fields | `Codec.*`, `FactFile.*`; by name, `Packed.*` |
| `Silence.OnEveryLevel*`, `console-match` | One silent level is told | The same half second, in more states |
| `LiveHandOff.GoesOver*` and `EndsAnFfmpeg*`; by name, `HandOff.*` | The hand-off merges both legs itself | `EndsIfItsFfmpegHangs`, the mended case that kills a twin; by name, `Framing.*` |

## The target's drills

`uhd`, `long-haul`, `busy-hosts` and `many-matches` are byte for byte as they were set. This compares `world-saturday` with the target.

| | target | drill | verdict |
| --- | --- | --- | --- |
| users | 50 productions, 200 outputs, 150 operators; 1,500 cuts a minute, and 400 in a second | The same, with 2 to 12 outputs each | Matches |
| sites | 45 venues, 4 hubs, three continents; 2 to 4 paths of 2 to 180 ms | The same | Matches |
| data | 400 cameras that scan, all carried: 40, 160 and 200 at the three rates. A sound of 16 to 64 channels at each venue | The same, and 120 Gbit/s | Matches |
| machines | About 130, with twins. Stops of up to 120 ms, and a freeze of 7 s | 90 gateways, 28 routers, 8 receivers and 4 desks. Stops of 10 to 120 ms every 5 s, and the freeze | Matches |
| change | Something comes, goes or moves every minute | Ten changes in 180 s | Matches. The one production that moves stays in its hub |
| delay | A period, the second quickest path, its jitter and 18 ms | Exactly that, in all 50 | Matches |
| press to cut | 200 ms within a continent, 340 across, 100 if warm and local | One limit of 340, though nine switches in ten are in their own hub | **Looser.** It needs a limit for each of the three kinds |
| bytes | 1.6 on four paths, 2.4 on two | One limit of 1.70. The weighted mean is 1.697, with 2 taken for three paths | **Looser.** Venues on two paths could be far over unseen. It needs a limit for each number of paths |
| cores | 0.15 for a 300 Mbit/s output | 27. At each production's mean camera rate that comes to 27.4 | Matches, at the full rate |
| uneven | Sizes and traffic | 2 to 28 cameras, and Zipf 1.1 | Matches |
| faults | A path, a router, a twin and a hub in turn, once amid a burst | All four, and the router amid the burst | **The hub's failure is mild.** Only the five routers of the smallest hub die, for 3 s. Its receivers and desk live, and all seven of its productions are excused. None has `survive = "hub"`, so nothing must outlive a hub. Give some that, with no excuse |

Since then the drill has a limit for each kind of cut and each number of paths. Frankfurt's routers and receivers die, and four productions with a replica there have no excuse.
Its desk at first died too. That was taken out after it had failed a cut limit: a drill's operator has no second desk, so a press there just waited 2.7 s for the restart.
Those name their routers, so that the other routers still stop as often.

## What became of 1, 10 and 15

Both twins again start beside a running camera. On that seed the second has the time 90 ms sooner, and so leads. The manual now says that it may. The four tests (`TwinGatewaysLedByEither`) run that way and with each twin first,
and kill whichever sends. The second hears the camera 4 ms later, so it puts each picture 12 ms before its frame's instant, where the first puts it 8 ms after. That explains both failures:

- The slow camera slips at 28, 48 and 68 s, and not at 10, 27 and 49. So two repeats in a minute are right.
- A pause of 30 ms leaves it 18 ms out, and not 38. That is a slip with 1 s of patience and 3 s of notice, so its one repeat comes after 4.2 s. Led by the first, it is a jump, and costs seven after 1.2 s. It misses the old limit of 4 s, is not mended, and is a known bug.

`CameraRemoval.CoversAFormat*` is back, and `TwinContent.OfTwoRoutersStills*` expects `stills_differ`.

## Rows 5, 6, 8, 9 and 14, since

| | what was done | what is still weaker |
| --- | --- | --- |
| 5 | Every proposal is delivered. `sim/schedule/rollbacks` keeps its own account of what each disk could know, and excuses only the start that the design gives up. With vouching switched off, the storm fails at seed 511 | After an excused start, in 6 runs of 10,000, only agreement and progress are judged |
| 6 | The wait is the 2 s that are promised | The release doubted at once |
| 8 | The new routers and the desks restart after the copy. Both `SpareDisk` tests cut the power of all three | a/r1 must not raise `as_run_failing`, as before. It does raise the new `other_show` |
| 9 | The three mutants are back and caught, the copy by a story of its own. The search has 60 matches again, and `schedule_sim rise` catches `hasty-after-lead-rises` at seed 0 | |
| 14 | 50 bytes a row again. Rows share their sounds and the high bits of their numbers | |

## The other rows, since

| | fate |
| --- | --- |
| 2 | The limit is 0.5 s again. Pictures wait 170 ms for a lease to end, and only cues wait longer |
| 12 | The early case is back, and had been a real loss. It now holds up to 45 ms early, where the release allowed 200 |
| 7, 11, 13, 17 | Restored as the table says. The product needed no change |
| 3, 4 | [Restored](one-witness.md#what-was-taken-back): plain times for switches, and a run that needed an excuse is skipped |
| 16, 18 | As they were |

`Desk.Changes` waited for `camera_removed` after a start without the camera on air, and then cut away by hand. The schedule now cuts away by itself, so that alarm lasts a moment, and the test missed it once under TSan.
It now requires that cut in the log, with the camera gone, the picture moving and no alarm left.

## The restored tests, read again

Someone who wrote none of them found rows 2, 7, 9, 10, 12 to 15 and 17 as strict as before. The rest:

| | what is still weaker |
| --- | --- |
| 1 | Three tests still faulted g1, though g2 now led. They now plug g2 in later, and assert that g1 leads, as it did in the release |
| 5 | Nothing checks that the third router was unheard in an excused start, and nothing bounds how many are excused |
| 8 | a/r3 is checked for `other_show` in place of `as_run_failing`, and the foreign disk is met before the cold start |
| 11 | Kills by the wall clock do not ensure the six mixes of old ledgers. The case of one own, one foreign and one empty disk is gone |
| `Desk.Changes` | No test now expects `camera_removed` to be raised. The release had two |

`fuzz.machine` required an answer to every command. The machine now passes over those that another version has judged, so it requires all answers or none, by the version.

A second reader found that rule right, but weaker than the promise. It counted the answers, and checked neither whose they were nor that a command which is passed over leaves no trace.
Both are now checked, the second against the same slot without its commands. That alone caught nothing, since the fuzzer's raw bytes were seldom read as a command. So it now invents its batches, as other fuzzers do their messages.

| mutant, in one run of 15 s | counting answers | both checks | and invented batches |
| --- | --- | --- | --- |
| carries out another version's commands, and answers none | missed | missed | caught in 12 s |
| answers in the wrong order | missed | missed | caught in 2 s |

## From 3e4ad881 on

Someone who wrote none of them read every hunk that takes a line out of `tests`, and all changes to the judge, the recorder, the simulator and the drills. `src/sim/schedule` did not change.

| change | verdict |
| --- | --- |
| Stalls and slow syncs no longer excuse a cut or an answer. The stall watch takes off its own waits for a core, and reports nothing without real-time priority | Stricter |
| The recorder reads a picture once | As strict, but for copies that have not been handed on when a receiver stops. One changed byte was planted in memory that a copy shares with the air, in a copy alone, and on air alone. The judge caught each. No test keeps that so |
| The judge lets a spare make an output | Needed, and a little loose. In a drill with a fault of a replica that lasts about 30 s, the spare's pictures are accepted at any time, even before that fault. Its stint also ended the check of carried cameras at a hub that only a later output uses. That is restored, with no test |
| Carried cameras are owed only while their production exists | As strict |
| `drills/world-saturday.toml` | Harder. Its counts of cameras, rates, venues, productions and outputs are the target's, and each delay is the formula's. Singapore's failure moved from 45 s to 120 s, to make room for Frankfurt's. Frankfurt's desk was then taken out of that failure, after a cut had been slow. So no operator loses a desk in this drill |
| `AirFromAfar.AHubThat*`, and two tests of the console | A weaker promise, on purpose: a dead hub reads NO REPORT, where it read OFF AIR. The time limits stand |
| `Desk.AsRun` | Weaker. On a healthy show it repeats a take after `unknown`, and most searches after a 503, for up to 60 s. A false doubt that passes would go unseen there. It has no fault |
| `Repairing.ASmallFrameWithLittleSlack*` | The latest time to ask is the same. It may now ask sooner |
| `LiveConsole.Home` | New, and eased from 95% of instants within 150 ms to 80% |
| `LeastDelay.NoKeyAndNonce*` | New. Its scene was changed to have slices, and lost its operators and all but one camera. The first scene is back, as a test beside it |
| `ColdCuts.AreAsQuick*`, `SeatChange.*`, `LiveApply.AnEditOf*`, `Leases.StrainedRouters*`, `Pool.GivesNoPage*` | Stricter |
| Stills on any output, counts of workers, `--edited-from`, `TwinSearch`'s note, `fuzz.machine`, mutants' texts | They follow the product, and are as strict |

The reader also changed three tests, which [have their own account](lucky-seeds.md#mended-since) and no second reader. `Routers.KnownBug*` is weaker in one way: its limit of 30 repeats must hold on one of 16 seeds, where it had to on the first.

### The link emulator as a layer

It uses the process's `NetworkModel` and seeds, and all senders on a link share one series of draws. Seven drills of 8 s were run once under each form, side by side on eight cores of a busy machine: four cameras and outputs of 100 Mbit/s, at a delay of 150 ms.
Each figure is the layer's, and then the process's.

| planted fault | verdict of both | repeats | routers' cores | all nodes' cores |
| --- | --- | --- | --- | --- |
| none | passed | 0, 0 | 0.258, 0.255 | 0.441, 0.437 |
| 45% loss | failed | 90, 59 | 0.310, 0.301 | 0.565, 0.567 |
| a port of 350 Mbit/s at the receiver | failed | 180, 182 | 0.320, 0.320 | 0.531, 0.530 |
| 110 ms more delay | failed | 506, 528 | 0.401, 0.399 | 0.585, 0.583 |
| the receiver stopped for 3 s | failed | 6, 7 | 0.292, 0.288 | 0.459, 0.454 |
| 3 µs more for each packet at routers | passed | 0, 0 | 0.349, 0.345 | 0.549, 0.545 |
| 30 ms of jitter that reorders | passed | 0, 0 | 0.330, 0.348 | 0.530, 0.549 |

So the layer is as hard on the nodes, and work that is added to them stays theirs. It flatters routers by 5% while packets are reordered, since they then pay the kernel for a batch and not for each packet.

## For 5.0.0

A reader who wrote none of them checked these, and objected to four.

| test | change | verdict |
| --- | --- | --- |
| `ChangeStorms` | Operators press again if a storm left nothing acknowledged. | Too loose. Only seeds 2 and 18 may now need that, and seeds 26 and 34 were added. In 2, two routers wait for a cut-off desk. 18 was not traced. |
| `Admitting.TheFewestOutputsGoThatWillDo` | It allowed nine cuts for two. | Not wrong. The product was mended, and the test put back. |
| `MovesBetweenHubs.LeaveOldRouters*` | It stops the desks. | The case with desks was added again. |
| `Folder.KeepsAMachinesOwnSettings*` | It no longer expects a version's `metrics`. | The check of the version's text was added again. |
| `Standby.*JustAfterACut` | A rerun's answer may differ by 10 µs. | Accepted. |
| Four tests of the state machine | Answers are kept for 65 s, and a clear clears. | Accepted. |
| Tests of the log and of two histories | Desks and the catalogue's routers first lose what they now keep. | Accepted. |

`NewFolder.FinishesItsFoundingBeforeItAppliesAnEdit` was changed after that reading. It relied on one router's restart applying an edit, which was a bug. It now stops all three, and expects the same.
