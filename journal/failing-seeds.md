# The seeds that still fail

Four entries each ended with a list of seeds that were not mended: [wider-sweeps](wider-sweeps.md), [sick-sweeps](sick-sweeps.md),
[joint-sweeps](joint-sweeps.md) and [last-seeds](last-seeds.md). This one says what became of them, and has the only list.

A seed plays the same show in a later build, but not the same run. `dead-sources` 2004625 had stopped failing with no mend. Its drill file,
played with 150 other seeds, failed 36 times. So a seed that passes proves little, and each mend has a test that forces its race.

## What is left
None is a wrong frame, sound or row.

| seeds | what happens |
| --- | --- |
| `dead-sources` 2001325 | After a queue of over 3 s, a gateway waits 2 s before it takes carried cameras back, and the drill excuses only 2 s. Shorter waits cost pictures on air: see below |
| The drill of `slices` 3001078 | `duplicate` on two paths can lose a frame as a router dies. It failed 9 seeds of 64, then 1, and at the last count none, with no mend that is known to be the cause. A [returning router](a-routers-return.md) no longer gets a share too soon |
| A router's death, with 6 ms of jitter on a receiver's LAN and small frames | [Mended](bug-jitter-taken-for-a-queue.md). 11 seeds of 30 had repeats. Now 30 seeds each at 0.1, 1 and 10 Mbit/s have none, with two deaths in each and the standby in another hub: `RouterReturn.NoJitter*` |
| `hiccups` 176 at 2 Mbit/s, with `slack_ms = 80` | One repeat in seeds 1 to 200. The frame left its router with 81.5 ms of slack, just as the receiver was cut off for 80. The request for it came 0.1 ms too late |
| 2 of 150 seeds of the drill of `dead-sources` 2004625 | In the one that was traced, the venue shed a fallback's camera between the choice and its tick. The cut was cold, and 2 frames later than the judge allows |
| `hiccups` 2000136 at 2 Mbit/s, and 83 at 30, which looks alike | 12 repeats, where 10 are allowed. A salvo of four outputs was decided just as the receiver was cut off for 80 ms. It had promised not to play their leases, so each repeated 3 frames. That is the [weak moment](../docs/slack.md#leases) of a quick cut. Seeds 1 to 200 pass at 2 Mbit/s |
| `loss-in-runs` 95, of 1 to 200 | One repeat, 0.55 s after the near replica's death. The far one sent the frame in time, as 146 packets for 55 of data, on the three paths that it took to be up. It did not arrive whole. d6471da fails four other seeds |
| `shared-outages` 42 at 5 Mbit/s, of 40 seeds | One repeat, not traced. That seed fails at d6471da too |
| `quickest-paths` 56 | Four outputs repeated 3 frames each. [joint-sweeps](joint-sweeps.md) has what is known. Its first 12 s pass now, with no mend |
| `cold-cuts` 37 at 20 Mbit/s | Two cuts take 227 and 238 ms, where 220 are allowed. The slower was pressed 0.6 s after a path was cut. Not traced |
| `PreviewsAreShedAndCutsStillLand`, seed 37 of 1 to 108 | One or two repeats. Three cold takes meet the start of the squeeze, and their backlogs overflow the queue within a round trip: see [queues-that-stand](queues-that-stand.md) |
| A tenth too much into every router, behind a 5 ms queue | It costs 10% of frames on average, but up to 17% on some seeds |
| `TheAdviceAllowsForPathsThatFailTogether`, seeds 3, 6, 8 and 11 of 12 | Two or three paths are cut at once. In 6 and 8 the advice is 302 and 303 ms, where under 115 is expected. In 11 it is 112, and one frame repeats. In 3, a router asks too late for three frames of one camera |
| `overload` 2000106, 2000583, 2001387, 2001395, 2001766; 2001513 | One repeat after the 200 ms allowed for recovery; in the last, 8. Not played again |
| `overload` 2000824, 2000939, 5002090 | A receiver's slow thread hands frames on 8 to 10 ms late. The first two were not played again |
| `overload` 2000480 | With one router's threads slow, a carried camera misses one frame. Not played again |

`gray` 1009473 and 1022991 cut 4.7 and 0.5 ms over their limit. Both pass now, but neither was traced.

## Mended
| seeds | cause | now |
| --- | --- | --- |
| `shared-cameras` 1003524, 1009741, 1029214, 1033434 | A router with any relayed row recorded no share | It records which rows it had, and the judge unites them |
| `sick-machines` 425, 1040743, 1044210, 1082046, 2000669 | After any trouble of over 3 s, a gateway waited 2 s and took cameras back one at a time | It waits only after a queue, and goes one at a time only up to the load at which the trouble last came back |
| `slices` 3000062 | With `duplicate`, nobody merged a dead replica's carried frames until its death showed, or just after its return. What it had merged died with it, unrecorded | Frames that are not whole are kept for 200 ms, and merged however late. A task is handed back after 2 s. A merge is recorded at once. The drill of 3001078 fails 9 seeds of 64, where it failed 31 |
| `sick-machines` 4040746 | The neighbour and the asker could each leave a packet unread for 6 ms, and the only fetch is 7.5 ms before the marker | The asker looks every 1.5 ms until then. It asks no more often, so it cannot feed a burst |
| `dead-sources` 2004625 | The fallback's camera was shed, so the cut to it was cold | A shed camera is taken only for want of another source |
| `slices` 5000074, 5000262, 5000512, 5000526 | From a reload on, venues planned for the longer delay, before it was in force | They are told the shorter one |
| `shared-cameras` 5000512, 5000866 | A route had become 300 ms slower. Frames for another production, still arriving, passed for a cold take's answer | What counts is when a frame left the venue. On three seeds of `cold-cuts`, the p99 grew by 0 to 1 ms |
| `cold-takes` 5000436, 5000708, 5000747 | Pools scaled sound by the waste of tiny pictures. A sweep ran a machine of 32 GB out of memory | Each flow counts its own pages. These shows take 1.0 to 1.5 GB |
| 5 of 12 seeds of `AreResentWhenEveryCopyOfAFrameIsLost` | Both replicas asked for one frame, and the two resends spent the credit that another camera needed | A second resend to a hub must leave credit in hand. 16 of 16 pass |
| `quickest-paths` 155 at 30 Mbit/s | At 85 ms the third path counted as sound, though a frame leaves it out. So two lanes of the second, which had lost their probes, got nothing just as the first was cut | Only the paths that a frame takes count |
| `cold-cuts` 18, 31, 39 | Nine presses fell within 250 ms by chance, and passed for a burst | A burst is 13 in 375 ms, which is the same rate |
| `ASqueezeThatBeginsWhileTheVenueIsStoppedIsStillSeen` 1 and 29 | The squeeze filled the queue while the venue's own burst excused it. It also made lanes lapse and return, which renewed the excuse | A burst excuses its own length and 20 ms. A second adds nothing while a queue stands |
| The same, seed 66 | The queue reached its top while a burst excused it, and stayed excused | The excuse shrinks with time. Seeds 501 to 600 pass too |
| 6 of 12 seeds of `TheAdviceAllowsForTroubleOnTheQuickPathsThatTheSlowOnesHid` | The adviser took a path's last packet to have left at the end of the frame's turn. A small frame's may leave 15 ms sooner | It also goes by the packet's own time on the way. 40 of 40 pass |
| `TheAdvisedDelayIsCleanAndNotMuchTooLong` 1 | A longer route was counted twice: in the probes' ways, and as the late frame's trouble | Once. 24 of 24 pass |
| 5 more of 12 seeds of `TheAdviceAllowsForPathsThatFailTogether` | The advice was the very delay at which a gateway takes a fourth path, and the gateway's probes often put that a little higher | 2.5 ms more |

## Rows, not shares
The plan had been to count the rows that came straight from the venue. But a resend, a twin or a slice can bring two routers the same row, and a sum counts
it twice, as the old one did. The union is exact: it passes a frame if and only if the hub could have rebuilt it.

## Who merges a dead replica's frames
First each holder decoded what it had as it let go. Parity goes with only one copy, so most could not. Letting both replicas merge everything was not built:
on two paths, one of them would fetch a third of all frames whole.

## Coming back sooner
A venue of 8 cameras at 10 Mbit/s, two on air, was squeezed for 20 s behind a queue of 100 ms. These are the repeats after the first 3 s, summed over 32 seeds.

| after a long queue | paths of 10 Mbit/s | 11 | 12 | 14 | 16 | 35 | of six seeds, still fail |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 s, then one by one, as after a long loss | 1,302 | 398 | 5 | 113 | 76 | 0 | 6 |
| 0.7 s; 2 s if Lean, unless the queue vanished ("Keep a lean gateway's wait after a long trouble, unless the queue vanished") | 2,369 | 1,752 | 98 | 550 | 164 | 0 | 0 |
| **2 s, and brisk above the load that was too much** | **1,312** | **398** | **9** | **373** | **75** | **0** | **1** |

Pictures on air outrank carried ones, so the wait stays. At 14 Mbit/s, nearly all the repeats are in one seed of the first row and two of the last.
Every row has such seeds, with over 100 repeats. [queues-that-stand](queues-that-stand.md) has two causes of such seeds, and their mends.

## Fresh sweeps
Seeds are from 5,000,001, and the builds are from before, between and after the mends. All that failed is in the tables above.

| kind | runs | kind | runs |
| --- | --- | --- | --- |
| `single` | 3,500 | `gray` | 1,300 |
| `sick-machines` | 3,800 | `cold-takes` | 1,100 |
| `shared-cameras` | 2,800 | `far-hubs`, `sick-storm` | 1,000 each |
| `dead-sources` | 2,400 | `slices` | about 700 |
| `gray-storm`, `storm` | 400 each | `leases`; `overload` | 300; 200 |

## Sweeps for 3.0.0
Fresh seeds are from 9,100,001. No run had a wrong frame, sound or row. The aim of 1,000 runs of each kind was not reached, for want of cores.

| what | at `9bda472d` | with the mends of twin gateways' numbering |
| --- | --- | --- |
| `jittery-lan` | seeds 1 to 200 pass | 200 fresh pass |
| `loss-in-runs` | seeds 1 to 200 pass, 95 among them, with no mend | 200 fresh pass |
| `sick-routers` | **175 fails,** of 1 to 200, with one repeat | **3 of 200 fresh fail:** 9100120, 9100121 and 9100135, with 3, 8 and 1 repeats |
| `single`, `gray`, `sick-machines` | 20 each pass | 300 each pass |
| the other twelve kinds | 20 each pass | 200 each pass |

**`sick-routers`.** All four fail within 0.25 s of the first replica's becoming 90 ms slow. In 175, the standby in another hub caught up at 2.5 frames a period, each as several copies,
and the receiver's port dropped 167 packets. It was too far away to be asked again. The other three were not traced, but pass with a port ten times as wide.
`KnownBug.ASlowRouterCostsNoFrameAtAPortForFiveCopiesWithAStandbyInAnotherHub` shows it.

The commit "Try pacing a standby's catch-up by its copies" held a standby to five copies a period.

| | without | with |
| --- | --- | --- |
| that test's scene, with a port for five copies | 9 seeds of 30 pass | 18 |
| for six | 91 of 100 | 96 |
| `sick-routers` 175 and the three above | fail | pass |
| 100 fresh seeds of each of twelve kinds | | all pass |

That was one of [four causes](bug-slow-router-at-a-wide-port.md), which are now mended. The port for five copies is not.

**`cold-cuts` 18 at 0.5 Mbit/s** has a cut of 464 ms. Thirteen takes fell within 375 ms by chance, and a burst's takes [fetch no backlog](cold-cuts.md#what-is-left).
`ColdCuts.KnownBugAllGainWhenThirteenComeWithinAThirdOfASecond` shows it.

**The drill of `dead-sources` 2004625** failed one seed of 300, in a build with that pacing, by a late fallback just after the squeeze began. `Fallback.KnownBugIsAsQuickThoughItsVenueIsSqueezedJustThen` forces such a race.

**One of three hubs 400 ms slower.** In 80 runs, no replica in a healthy hub lacked a frame. The 40 that slowed the second hub were not clean: 38 failed on late acknowledgements, which was not traced.

**A cold cut to a camera that had just been let go.** `ColdCuts.AreQuickWhenOneRouter*` began to fail, but its drill fails 13 of 40 seeds on `d0140889`, and then failed 16. A slow cut for want of a hold was suspected, wrongly.
A run counted as flowing only while its last frame was new. When a backlog filled a hole before frames that were left over, the run grew and stopped flowing, and the take waited on. It now stays flowing, and 10 of 40 fail.
In the two of those that were traced, left-over frames covered the whole start, so nothing showed that the gateway had heard until the backlog had passed them. [lucky-seeds](lucky-seeds.md) has the cause and its mend.
