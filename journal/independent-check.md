# A check from outside

## The problem

Drills and the simulator share one judge, which reads lines that the nodes write themselves, and their faults come at
times that the authors chose. A promise that the docs make and no drill exercises could be false for ever. So
`tests/independent` was written from the docs alone, and believes only RTP packets and HTTP answers.

## What it found

Its first three full runs, at 980df06, broke "no single point" twice. Neither showed a wrong frame or lost a switch.

| finding | evidence | why drills had missed it |
| --- | --- | --- |
| Stopping a router the moment that the last one's `schedule_votes` was 1, as the docs advised, caused a cold start. | 15 repeats on each output, and 6 commands `unknown`, in 1 of 3 rolling restarts. | They restart routers by the clock, and this follows the gauge. |
| With `duplicate`, a router's return cost a frame, the one captured about 0.2 s after its start. | Once in a full run, then in 1 of 24 restarts made for the purpose, and 0 of 24 with `coded`. | Not known. It is rare, and not in the default mode. |

The gauge now waits until the floor is sealed (f269a65), and a newcomer's lone copy no longer stands for its hub's (9598767).

## What went wrong in the check itself

| first try | what showed it | now |
| --- | --- | --- |
| One relay process, whose every long turn was a stall. | A router that wakes from a pause triples the traffic for a moment. The relay fell 429 ms behind, and so excused 25 frames on each stream, just where a fault was likeliest. | Three processes, and a stall only when a packet leaves late by the kernel's stamp on its arrival. |
| The relay woke for each packet. | On two cores it was late for 15.5 s of a short run. | It sleeps 1 ms whenever it is idle: 0.5 s. |
| The relay and cameras ran at ordinary priority, and the watchers of cores at the lowest real-time one. | The nodes came to outrank them all. Two short runs on two shared cores had the harness late for 2.6 and 7.6 s, and the second was inconclusive. The nodes took 0.14 of a core, so it was the order and not the load. | They outrank the nodes, where that is allowed: 0 s in the next run, and so no frame excused. |
| Stalls could excuse any number of frames. | One run on a busy machine kept every promise, with 687 frames excused. | Over 1% is inconclusive. |
| An `unknown` take could show anywhere in its range. | Two planted faults went unseen in one run, in which 12% of pictures had more than one allowed answer. | It may show only where the as-run log has it, or in the second before a crash of two routers. |

The last was found only because each run plants its faults in its own record. A fixed sample would have gone on passing.

The as-run log is the product's own word, but here it can only narrow what the answers allow, and is itself held to them.

## Reading the docs again

Light cameras got a route of their own, and the as-run log moved to disk. Set beside the new docs, the check had these gaps.

| gap | now |
| --- | --- |
| Every picture was 3,072 bytes, so no camera was light. | Every fourth seed has 512 bytes. A router merged 1,606 packets into 1,597 frames in seed 8, against 7,085 into 1,617 in seed 9. |
| Each export of the log covered one fault, so a log that forgot older cuts at a restart could pass. | An export reaches back across every restart and power cut since the last lost disk but one. |
| Each sender waited for its answer, so the desk's resending of unanswered takes met nothing. | Volleys of six on a WebSocket, none of which may be refused as overtaken. |
| No reload, and no damaged or replayed packet. | One fault of each kind. They come after the shuffled ones, so old seeds keep their order. |

It found nothing. Seeds 2, 3, 4 and 12 at 17fdcbc, and 8, 9, 16 and 24 at d0053fc, each passed at the first try, with
at most 57 of about 52,000 frames excused by stalls. Pictures were captured again 0.5 to 0.6 s after a power cut.
Seeds 4 and 16 print 1.1 and 2.2 s, because that figure is the last gap in the time allowed, and each had a stall of
the machine (98 and 75 ms) after its pictures were back.

## With the standby, backlogs and the new twins
Seeds 701 to 712 ran once each at 2048b28, each on an 8-core machine of its own: 2,532,582 frames, 54,031 acknowledged commands and 612 faults.
**Ten passed, and two failed.** No frame was wrong, no switch was lost, no stall excused a frame, and every run caught its 47 plants. Seeds 705 and 707 broke
`no_missing_frame`: each output of the one-hub production repeated 2 to 7 frames. In both, one of its routers had been 400 ms slower, and another was killed or stopped
1.3 or 1.1 s after that had ended. The simulator does the same if the second fault comes within 1.3 s, and not from 1.4 s on; `slack_ms = 80` does not help. So does 5b4627a, with hubs 1 ms apart.
The likely cause is that a path's jitter is taken from its last 32 round trips, so a healed router still measures slow, and ballots wait by that measure. It is not mended.
Seeds 713 to 715 then ran once each at 830ecae, after the last mends to the nodes, and all three passed.

## Sound, cascades, previews and secrets
The check knew nothing of sound, an output as a source, named salvos, takes of the preview, timecodes, ended tokens or new secrets.
It found no wrong frame, sound, cut or row in them. It found two ways to lose frames under one fault, and both were older than these features' checks.

| finding | evidence | now |
| --- | --- | --- |
| With `slack_ms = 80`, a LAN that stopped for 60 ms across a cut cost both twin receivers two frames of sound. | Three times in two runs, while a lone receiver lost none. The simulator repeats it. | Mended, in "Let twins play a whole cut in sound without a word". |
| Under leases, one router that is 40 to 70 ms slower each way costs a receiver one to three frames. | In three runs of seed 4. Twenty such faults in a row cost the receivers 24 frames in all, and 7 at b4eebdc. 52 simulated runs lost none. | A take of that output was mostly under way. The last section has the cause. |

| first try | what showed it | now |
| --- | --- | --- |
| Sound in every run. | A seed took three cores in place of two. Three filled the machine, and the monitors lost packets. | Three seeds in five have sound, two seeds run at a time, and monitors outrank the show. |
| One process judged. | Two seeds took over 7 minutes. | Four do, and each stops at its planted fault: 42 s of judging. |
| Only exact takes stood apart from their sender's order. | With a delay of 580 ms, a range can be distant enough to be a booking. | It follows the manual. The product's second is 49 frames, so the manual now says "to within a frame". |
| Every cold cut counted towards the median. | The manual now says that 13 commands in 375 ms make a burst, which fetches no backlog. | Those count only for the upper bound. |
| All nodes shared one folder. | A token would have reached every desk without spreading. | Each has its own. |
| The guests' thread could die unnoticed. | `token withdraw` fails while `show.toml` is broken. | That fails the run, and the guests name a good file. |

Four fresh seeds then ran once each at 404fcb5, two at a time on 8 cores: 1,105,867 frames, 645,537 frames of sound and 204 faults.
No frame, sound, cut or row was wrong, and every planted fault was caught. **None of the four passed.**

| seeds | broke | as far as the records show |
| --- | --- | --- |
| 820, 822, 824 | `cold_cuts` | Five cuts took 0.44 to 0.65 s, and in two seeds the median was 89 and 100 ms over. The cause was not traced. A strained router's slow cuts would add 80 ms, and the check does not allow for a far desk's way to the routers. |
| 822, 825 | `no_missing_sound` | Receivers dropped single frames of sound at one instant in each seed, under `rtp_out_late`. The check sees no stall, since its watchers outrank them. |
| 820 | `no_missing_frame` | One twin sent nothing for one frame of four outputs, while a router in another hub was lossy. The other twin sent it. |

Twenty slow routers in a row cost 47 frames there, though the machine was also judging for the first of them.

## A slow router, taken for a queue
Twenty slow routers in a row cost 7 frames at b4eebdc and 47 to 53 after the work on overload. Parts of that work were turned off one at a time, with one run each:

| turned off | frames missing |
| --- | --- |
| the routers' watch on their LAN, which was the first guess | 69 |
| strain, and the allowance for present jitter | 77 |
| all of the receiver's allowances | 5 |
| only the answer to a sudden queue | 4 |
| only the limit on the standby | 0 |

A receiver that sees one long wait cuts its measuring period short and holds back the standby. That is right for a queue at its own port. When the first replica is slow, it stops the only sound copy.
A queue keeps its order, so the meter now asks whether the late batch was overtaken by one that left 8 ms or more after it. If so, it is no sudden queue.

Six runs side by side on one busy machine lost 139, 98 and 120 frames without that rule, and 16, 10 and 16 with it. Three earlier runs with it lost 13, 0 and 26.
So it is a part of the mend. The rest is probably a period in which the slow router alone is heard, which still looks like a queue. [sick-replica](sick-replica.md) has the whole cause, and the rest of the mend.

## Tracing the four failed seeds
The records were gone, so the seeds were run again, beside a probe that woke every millisecond on each core.

| finding | cause | now |
| --- | --- | --- |
| Cold cuts of 0.44 s and more | A router that had just been slow named a late frame. | [Mended](cold-cuts.md#two-ways-to-lose-the-backlog). |
| A median 100 ms over | Retries and previews counted towards a burst, which fetches no backlog. | Mended likewise. The manual now also names a far desk's way, and slow cuts. |
| Single frames of sound | Most likely a stop of 10 to 14 ms, which cost sound at any phase of the frame. | It now costs sound [only with the picture](rtp-pacing.md#sound-in-a-short-stop). |
| One twin silent for a frame | Most likely a stop of 9 ms or more over the instant of playout. One of 9.5 ms, made on purpose, cost a frame of three outputs in five. | No receiver may send that frame. The check has to see the stop, and does not always. |

The last two did not come again in their own seeds, so their causes rest on like signs. In another run two receivers dropped one frame, with no stall
noted, as one core stopped for 5.7 ms and then another for 4.5. The check's watchers sleep for 4 ms and note only what is over 10: of 60 stops each
of 9.5, 10.5, 12, 13 and 14.5 ms, they noted 0, 8, 28, 47 and 60. The guess that the check's real-time processes starve the show found no support.

The check also dates a press before its operator's thread has sent it, and does not watch that thread. On a machine full of compilers a press
reached its desk 64 ms later at the median, and 1.1 s at worst. Such a run fails `cold_cuts` whatever the routers do.

These are all the runs that were played to their end, on four or five cores of a machine that was also compiling:

| build | passed | failed |
| --- | --- | --- |
| before | 820, 822 | 825: a cut of 0.47 s, just after a slow router |
| a slow router and retries mended | 824, 828, and with the mend of sound 825 | |
| that with prints, two seeds on four cores, at a load of 90; the second time with previews mended | | 824 and 829, twice each: cold cuts in all four, missing frames in three, and late answers in two, while the disk was slow |
| previews mended | 822 | 820: a cut of 0.49 s, while the operators' threads were reading their answers up to 0.6 s late |
| "Place a backlog by the usual ways after a router's own trouble" | 820, 824, 825 | |

## A second reader, and fresh seeds
The work on cold cuts and RTP out raised four claims that the check itself was wrong. Each was judged from the manual and the drills' rule for stalls.

| claim | evidence | now |
| --- | --- | --- |
| It misses stops that cost a frame. | A receiver skips a frame for which it is 9 ms late. Against a spinner, the watcher noted none of 30 stops of 9.5 ms, and 21 of 30 of 12 ms. | It sleeps 1 ms, and notes all 30 from 7 ms up. That costs 9% of each core. A stop of 5 to 10 ms excuses only a frame that was not sent, and whose playout it overlapped. Adding up stops over cores was refused: one stop of the machine would count many times. |
| It dates a press too early. | The stamp came before the operator's thread had connected. | A cold cut is timed from just before the request's last write. A late operator excuses no frame. |
| A far desk and `cuts_slow` add to a cold cut. | The first is the way to the routers. The second is the product's own word. | The median allows the desk's quickest path, and nothing for the alarm. The bound on each cut stands. |
| A packet of sound may now be 17 ms late. | Only each frame's last packet was timed. | All are. |

The rule for bookings was as strict as the manual. The rule for bursts had become looser, since it counted previews, locks and mistakes, and it now counts takes.
A new rule is that no command waits for over 8 s.

Each seed below ran once, at 0dc8740. The first try was seven at a time, on 4 cores each and one disk. **That was a mistake:** the load passed 370, and a sync took up to 3.3 s.

| seed | verdict | what the record and logs show |
| --- | --- | --- |
| 903 | failed | `answered`: ten tries had waited 3 to 6 s for the disks when their desk was killed. `as_run_log`: the export just after a power cut had no cuts, and other exports had all 493. It may have been the manual's 503, but the check keeps no status, so that is not proven. One plant, a gap in the log, went unseen, probably behind that breach. The judge first crashed, on a production that this seed lacks, and that is mended. |
| 904 | failed | `answered`: seven tries were `unknown` after 8 s, of which the disk was slow for 7.7. The manual allows that, and the check was not eased. |
| 907 | failed | London's routers did not vote within 20 s, after `schedule_stalled` had come and gone for minutes. There is no record. |
| 901, 902, 905, 906 | stopped | They have sound, and were still playing after 8 minutes. A run takes under 4. |
| 910, 911, 914 | stopped | They had followed on the same overloaded machine. |

Three more were then chosen to cover every kind, and had 10 cores each. Together they used about 16, and the disk was never slow.

| seed | kind | verdict | frames, and those that stalls excused | stalls | cold cuts: count, and median under the limit |
| --- | --- | --- | --- | --- | --- |
| 908 | coded, light, leases | passed | 222,505, 28 | 0.6 s | 15, 75 ms |
| 915 | duplicate, sound, leases | inconclusive | 242,939, 8,366 | 71 s | 13, 151 ms |
| 922 | coded, sound, `slack_ms` | passed | 240,056, 1,311 | 36 s | 12, 112 ms |

All 37 checks held in each, and every plant was caught. The stalls in 915 and 922 were the harness's own: its busiest processes took about 80% of a core each.
Stalls are taken off a cut's time, so those two medians flatter the product, and 922 is a weak pass. No full run with `duplicate`, or with both sound and leases, has passed at this commit.
The next step is a cheaper relay.

A short run of seed 909, with `duplicate`, passed on 10 cores. **A short run of seed 1 on 2 cores failed,** with 9,221 frames missing from before the first fault on, four frames up to 0.4 ms too late,
and late answers and fallbacks. It had passed on 4 cores with an earlier build. A build of the whole project had by mistake been started on all cores, during the last part of the three full runs and for all of the short ones.

On an otherwise quiet pair of cores the short run still fails, so **`LiveIndependent` needs more than two**. Both are full, and the disk's own threads starve for half a minute.
It missed 21,405 and 23,618 frames with the 1 ms watchers, 4,518 with watchers of 4 ms, and 9,165 with the build and the check of `f92e821`. So neither the watchers nor the last changes are the cause.

## After the last mends
Three fresh seeds ran once each on the last build, side by side on 8 to 10 cores each. A sanitizer's last tests and the fuzzers had six other cores. Every plant was caught, and nothing wrong was shown.

| seed | kind | verdict | frames, and those that stalls excused |
| --- | --- | --- | --- |
| 923 | coded, leases | **failed** | 232,280, 225 |
| 924 | duplicate, light, leases | passed | 216,852, 181 |
| 925 | coded, sound, leases | inconclusive: all 37 checks held, but the harness was late for 58 s | 271,889, 6,401 |

In 923, `home/guarded` repeated one frame 0.33 s after `london/r2` became 400 ms slower, and one 2.37 s after. All three of its receivers did so alike, which points to the routers
and not to a receiver's budget. A guess is that the slow router still had a share of the camera, and that a lost packet left too few rows. 600 simulated seeds of that scene lost nothing. It was not traced.

## Records of the testers' own
Testers who had not written the code played faults under load on real processes, recorded the clients, and judged the record with a checker of their own. It is not in this repository.

**At d572583d,** six runs had 146 faults, 51,853 tries and 1.3 million frames, on a busy host. No frame, cut or row of the log was wrong.
Seed 1109 on three cores had 85 late answers, a recovery of 3.7 s, a repeat under 150 ms of jitter and four other flags, and none of those on five cores. Both its runs had the known repeats at stops of 60 ms under leases.
Seed 1103, on three cores, repeated two frames while a router in each of two hubs was paused. That was not seen again.

**At 433d849e,** which had [a change that was then taken out](bug-take-crosses-a-removal.md#one-fault-erases-the-hold-open), three seeds ran once each. No frame, cut or row of the log was wrong, but **each run was flagged.**

| seed | faults | tries | frames | checks that held | flagged, and the tester's reading |
| --- | --- | --- | --- | --- | --- |
| 1503 | 38 | 12,627 | 246,031 | 38 of 40 | A desk said "on air" with no picture, 36 times: pictures did flow, but the checker drops those between two power cuts. A retry of a command that had reused a number was not given its first answer by a restarted desk, which is by design. |
| 1509 | 55 | 13,237 | 327,209 | 37 of 41 | Alarms stood after the last fault, for a measured stall of 66 ms. Two faults were put to a neighbouring incident, and a lone hub showed an old page, which are known issues. Once, a desk said `absent` while a hub that was cut off aired its fallback still: not traced. |
| 1511 | 33 | 12,968 | 253,041 | 44 of 45 | Neither twin receiver sent one frame, as two routers came back from a power cut: not traced. |

## What the check covers at 4.0.0

| part | what it is |
| --- | --- |
| show | Two venues and three hubs, with one production that survives a hub and one that survives a router. One venue has twin gateways, and one hub has twin receivers beside a lone one. Every third seed uses `duplicate`, and every fourth has frames that fit in one packet. Seeds 2, 6, 10 and so on use `slack_ms`, and the rest leases. Each node has a folder of its own, with only its own bundle. |
| network | Its own relay: four paths of 20 to 80 ms, with 3 ms of jitter and 0.5% loss. |
| pictures | Its own raw RTP cameras, whose pixels name the camera and frame, and monitors on every receiver's RTP. |
| sound and cascades | Seeds that leave 0, 1 or 2 when divided by 5 also have these. Each camera and venue has a sound whose samples name it and the frame. Four outputs have two levels, one following the picture and one the venue. A third production cuts between a camera and an output of each of the other two, and is held to the same checks. |
| operators | Takes of whole outputs and of single layers, salvos, ranges, exact cuts, bookings, cancels, previews, locks, mistakes and retries, over HTTP at three desks. Volleys of six takes on one WebSocket, which `socket_order` holds to their order. Named salvos, breakaways, takes of the preview, and bookings and cancels by timecode. |
| secrets | Every 5 s a guest gets a token at one desk, which is then withdrawn or expires. Four times a second some guest, past or present, tries a take. The three steps of replacing the secrets fall between the faults. |
| faults | 38 in a seeded order: paths, links, routers, disks, a rolling restart, hubs, venues, cameras, a desk, a receiver, and three power cuts. A router is also made slow, lossy and stuttering, and one of each pair of twins is killed, paused and isolated. Then a path that garbles and replays packets, and reloads that add an output, offer a bad file and remove the output. Last, a desk is stopped with takes waiting for it, and a replica and one of each pair of twins half work, with loss or delay. A burst of 40 takes meets each fault as it begins, and most come just after a cold cut. |
| slack | Six stops of 60 ms, of a production's three routers or of their LAN. They may cost no frame, except under leases on an output that was being taken. |
| fallbacks | Two outputs fall back to a camera, and then to black. `needed_fallbacks` finds one that came early, changed a live layer or passed over a live source. `prompt_fallbacks` finds one that is over 0.6 s late. |
| as-run log | Exported after each fault, as far back as only one disk has been lost. At the end it is exported from each router alone, with the others paused. |
| self-test | Each run plants 63 faults in its own record, or 78 with sound and cascades, and fails unless every one is caught. |

**It wants an otherwise idle machine,** with 6 cores for each seed. [The journal](independent-check.md#a-second-reader-and-fresh-seeds) has its full runs, which were of 2.0.0.
One repeated two frames while a router was 400 ms slow, which is a [known issue](../docs/known-issues.md).

A seed fixes the delays, the faults and the operators' choices, but not the timing, so a race may need several runs.

A stall is a core that stops, or the check's own relay or cameras running late, for over 10 ms. On each stream it
excuses twice the frames that it lasted, among those on their way, as repeated, skipped or late. It excuses no wrong
frame or switch. A core that stops for 5 to 10 ms excuses only a frame that was being played out just then, and only for not being sent.
A run in which stalls excuse over 1% of the frames cannot pass: if it finds nothing, it is inconclusive,
with status 77, and CTest counts it as skipped.

The check watches the machine in two more ways. A write of its own that takes over 250 ms to sync excuses that much of a
slow answer or restart. If its relay holds a note between twin receivers for over 3 ms, they may be silent where they owed a repeat.

It does not cover ancillary data, sound that runs free or falls back, interlace, drop-frame timecode, what a token may see, a stolen bundle,
wrong clocks, lopsided paths, slow or full disks, other reloads, impostors, congestion
or real bitrates. Its power cut kills processes, so writes that were not
synced survive it. For those, see the tests above, [drills](../docs/drills.md) and [the simulator](../docs/internals/simulator.md).
